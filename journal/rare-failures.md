# Removing the failures of one history in 10,000

This continues [the long run](deterministic-simulation.md#the-long-run), whose 57 failures are traced in [resend-requests](resend-requests.md),
[evidence-for-the-path](evidence-for-the-path.md), [basis-budget](basis-budget.md) and [second-copy-simulation](second-copy-simulation.md).

## Problem

The target is 100,000 fresh histories without a failure. They take 25 minutes of a whole 32-core VM, and every fix changes every history.

## Method

| Option | Result |
| --- | --- |
| Fix, and run the failing seed again | It proves nothing, because the history diverges. Each cause got a package test or a scripted history instead. |
| Sweep the default features | It alone measures the rate. It found about one new cause in 5,000 histories. |
| Sweep with the features of a known failure enabled | About one failure in 1,000 to 5,000, so it found most siblings. |
| More machines | Not used. They would have saved time, but answered no other question. |

| Commit | Histories | Failed | Change |
| --- | --- | --- | --- |
| 6491e65 | 24,087 | 8 | |
| d8cf7f8 | 10,682 | 2 | Requests, version order and the basis budget |
| 201f977 | 10,430 | 0 | |
| 91995f0 | 13,998 | 118 | Lost base disks, removed hooks, new relays and edits joined the default features. |
| a67c378 | 34,553 | 12 | |
| 71ae2ab | 14,149 | 2 | |
| 1139dab | 12,351 | 1 | |
| 75889d3 | 100,000 | **10** | |

I took the 10,430 clean histories for the end. But edits and lost disks had only been swept apart. Together they failed one rule 110 times, and the four
seeds that were replayed showed an error of that rule. At least five fixes caused a new failure. The last one broke a package test, which only the whole suite showed.

The real processes found what no random history had: [a livelock](planner-livelock.md) after a step of the clock. They passed 5 of 8 trials at 91995f0,
16 of 16 at 83eb654, and 31 of 32 at 7b62e71. In trial 1800, two requested files did not arrive again. It is not traced, and `histories/` has it.

## What remains

These seeds replay at 75889d3. The events are from the traces, and the branches of the code are inferred. Only the harness error is fixed.

| Seeds | Outcome | Cause |
| --- | --- | --- |
| 1632158, 1693363 | **A `protected` delta is lost.** | A restored station expires its predecessor. `SelectExpirable` sees only the dependents in its own store. In the first, a restored base had reported an increment as unusable because it held the version before it. |
| 1682366 | **An unarchived version is lost** with the base's disk. | An emptied station's inquiry was acked as a duplicate, so the station stored no second copy. The source was then overwritten. |
| 1673892, 1628518 | The path stays empty without a warning. The bytes are in `versions/`. | An expired successor makes `planResend` call the resend old. In the second, the rule also counts a refused revert. |
| 1682977 | The same | A resend has a position from before the station's restore. |
| 1655267 | A repeat | `Decide` ignores a late copy when a second ID takes the path. |
| 1669738 | A request ends without a delivery. | The base adopted the occupant under a new ID. |
| 1678638 | An error of the rule | It charges an exempt repeat to a later revert. |
| 1609046 | An error of the harness | It measured a growing file's age from before its link. |

At 7b62e71, seed 9100173 with `-enable base-restore,station-loss,watch,revert,base-disk-loss` repeats a file. The base published its takeover again, which
voided the answer of a station that had since lost its store.

A reader found six rules too wide during the long run. They are narrower from 7b62e71, and have run on only 1,100 simulated histories since.

Nearly every cause is a node that decides from a store which has lost the relevant fact. Each fix added a record or a set of IDs, and the product grew
by about 3,300 lines. Two simpler designs are untried: never call a delta `protected`, and let a restored station expire nothing from before its restore.

## Faults in the 100,000 histories

| Fault | Base | Station | Relay |
| --- | --- | --- | --- |
| crash | 100,374 | 83,458 | 115,855 |
| power loss | 100,474 | 82,645 | 116,206 |
| full disk | 29,127 | 41,894 | 54,114 |
| flipped byte | 11,492 | 30,799 | 25,015 |
| damaged index | 7,277 | 10,303 | 13,345 |
| wrong clock | 21,797 | 31,595 | 40,308 |
| emptied store | 14,129 | 21,079 | 38,104 |
| store rolled back | 9,780 | 20,925 | 27,276 |
| node restored | 38,909 | 20,788 | 27,536 |
| whole disk destroyed | 61,482 | 24,853 | 43,287 |
| failing hook; removed hook | 93,841; 45,062 | | |

Links had 148,175 cuts, 49,566 silences and 62,389 blackouts in 5,172,870 contacts.
