# Saying why a file waits, and noticing when it stops

In the first release, a base whose disk had filled stopped delivering,
and nothing said so: no warning, `Pending: 0 files`, and a green page for the driver. Each node reported
only on its own store, and a store with nothing in it looks healthy.

## Reasons come from the ledger
The scheduler knows why it skipped a file, so the first idea was to record that. It was dropped before it
was built. The base must explain files that no scheduler of its own has ranked, and each policy would have
had to keep the record. `monitor/diagnosis` instead derives the reason from holdings, marks and profiles,
which every node has.

The same choice arose for contacts. The driver's page is on the relay, which at a station is the
receiver and never sees what was not offered. A new message would have worked only between upgraded nodes.
Publishing the station's health again at the end of a contact would have made a finished contact
unfinished for a moment. Both sides now compare the same records. The cost is that a relay does not know
the size of a file that nobody holds, because the catalogue is sealed. It uses the mean of the remaining
bytes, so it can say `withheld` where `relay_full` is right. Either says that files remain.

A full relay is `done` with a reason, not `blocked`. A drone that fills up at every visit departs on
`done`, and a new state would have kept it hovering.

One wrong step: the station derived `base_full` too and put it in its health report, so the base showed
"problems reported by st (base_full)" about itself, and would have for a round trip after the repair.

## Stalls
| rule | why not, or why |
| --- | --- |
| age since acceptance | It trusts the station's clock, and fires for every file after a blackout. |
| a count of contacts without progress | 60 relays make about 100 contacts a day and one truck makes 1 a week, so no count suits both. |
| a count of completed round trips | The fastest drone sets the pace, and files on a truck look stalled. |
| **time that advances only at contacts, by at most a day each** | It needs several contacts and several days, and reads only the base's clock. |
| **five station reports with no progress of any of its files** | A total stop is noticed without waiting three days. |

The first three were rejected on these arguments, not built. `TestFindStall` has the cases that they fail.
Only a new maximum of pieces is progress, because a base that drops pieces and takes them again would
otherwise look busy for ever. The waits are saved, because a base that restarts nightly would never
reach three days.

A long queue raises the warning too, once files have not moved for twice the usual latency. That is intended:
the operator cannot tell a queue from starvation either, and `files --stalled` has the reasons.

## Protection
`protected` counted a holder until an operator marked it. It now uses the rule that already labelled a
relay overdue on the page, so the two cannot disagree. The rule is pessimistic where news of a busy relay
takes more than two days to reach the station: such a file is `accepted` although it is safe.
