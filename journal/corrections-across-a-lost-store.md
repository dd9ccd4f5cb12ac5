# A sent correction outlasts the loss of the station's store

## Problem

A watched file W is delivered, and `send` delivers a correction C under its path. The station then loses its store, accepts W again, and W takes the
path back. One fault suffices, at any later time. [An earlier fix](bugs/C7-correction-reverted.md) keeps the evidence in the store, which is what is lost.

## Options

All were weighed by argument, except the chosen one and the earlier trial of the first.

| Option | Verdict |
| --- | --- |
| A change time in each small file's manifest or member. The base drops a file that has not changed since an older delivery. | Rejected. A directory that is swapped back keeps its change times, and a clock can be set back, so the base would drop real reverts. A `chmod` would still undo the correction. |
| A copy of the watcher's annotation in the node directory | It needs no format, but is lost with the disk in the default layout. The new store would also have to hold W back until it knows whether C was acked. |
| An extended attribute on W | It changes the user's file, and FAT and many shares have none. |
| Infer "found in place" from the bulk priority and the version number | A bulk `send` from a restored store looks the same. |
| **C names the content that it superseded, and the second W says that it predates its store** | Chosen. No clock is read. C has 8 more bytes, and only if its path had a version from another source at a station with a watch. |

The base has one more rule in `Order.IsNewer`: a correction follows a file that predates its store and has the corrected content. As an order it
also covers a C that is still on a relay when the second W arrives, which a check for duplicates would not. A second correction inherits the digest.

A base of 0.4.0 rejects both flags. The station omits them while it is on trial or knows such a base, and seals a manifest again without them if it learns
of that base later, as an emptied station does. A store that still knows the correction does not set the second flag, because its watcher offers only a real revert.

## What remains

- After the loss, W can take the path only with other content, or by `send --again`. A real revert that was lost with the store looks like a W that has stayed.
- A correction from release 0.4.0 has no digest.
- The order is not transitive if the watched file changes after C, returns to W, and the store is lost before that return is delivered. The order of arrival then decides.
- A large W travels whole once before the base drops it, because an inquiry is compared only with the newest version.

The simulation sends nothing under a watched path, so only the tests in `internal/station/correction_test.go` cover this.

## Two related limits, examined again

**A closed file that is overwritten within `settle_time`** (`TestClosedFrameThatAScanHasSeenIsDelivered`). I considered three ways that
[the earlier entry](bugs/C10-C13-H9-limits-of-watching.md) lacks. A hard link or an open descriptor keeps only a file that is replaced by a rename. A reflink needs Btrfs or XFS, and a store on the same
file system. A copy in memory would work for small files. But the kept bytes may as well be the first half of a file that its writer reopens, which is what
`settle_time` exists to skip, so they could only travel as an unfinished version. All three save one content of a path, since later ones no longer wait, and none sees
a content between two scans. No promise would change, and the warning `watch_missed` would still be needed. It stays an expected failure.

**A station's clock that is ahead closes a day** (`TestClockThatIsSlightlyAheadClosesNoDay`). The base could bound the time of a report by its own clock minus the report's age, which
relays could sum from their uptimes. A relay without a real-time clock cannot count the time for which it was off. So these two histories give the base the same records:
the station is 14 h ahead and the relay is then off for 24 h, or the station is right and the relay is off for 14 h before the visit and 10 h after it. The day is complete only in the second.
The age would help only relays that never stop, at the price of a field in each report on each hop. A margin of 14 h would delay every day by that much, and fail at 15 h.
It stays an expected failure.
