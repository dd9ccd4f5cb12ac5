# Saying whether a day is complete

This supersedes the rule that a day is complete when its row shows nothing pending. A seismologist asks "can I process 5 January?".
The list answered another question, "which known files were accepted on that date?", and left the conclusion to the reader. It
showed nothing pending when the day file closed at midnight and was accepted on the 6th, when the only version was unfinished,
and when the station had not reported.

## Which day does a file belong to?
| Option | Result |
| --- | --- |
| Its modification time | Still wrong: a recorder writes its last record a few seconds after midnight. It also needs new totals in the history. |
| A date in its name | Right for one naming scheme, and silently wrong for others. |
| The 24 h before its modification | Never too early, but one pending photo makes yesterday incomplete, so a busy station is always a day behind. |
| **Every day on which it is known to have been written** | Chosen. The evidence is its modification time, its increments and the station's list of changing files. A write before 01:00 also belongs to the previous day. |

Delivered files still count by acceptance, so the totals need no scan. One case remains: a file that closes after 01:00 UTC and
was never seen growing, because no relay called, marks only its last day. Its manifest has no time of creation.

## Complete needs evidence
Absence of pending files proves nothing, so `complete` requires a report of every station from after the day. My first version
trusted the report's time. But a profile travels on every relay and a catalogue only on some, so the report can arrive first. The
base now compares the station's count of pending files with the names that it has. The check counts deliveries by whole days, so
it can miss a gap smaller than the deliveries of the oldest pending file's day.

A station that has never reported does not make days unknown, because a spare would do that for ever. The reason names it.

## Unfinished versions
The station's list of changing files almost suffices, but it forgets a path when the source is deleted or its disk is replaced,
which is when data is really missing. So the base looks for unfinished versions without a successor in its history. That takes one
whole scan, 2.1 to 4.3 s for a year on 2 cores, and afterwards only the days that have changed. A window of 30 days would be free,
but an incomplete day would then turn complete by ageing. The scan runs in the background at the start.
