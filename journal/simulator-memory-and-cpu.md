# The simulator's memory and CPU in a large fleet

## Problem

Two weeks of `regional` should take 10 minutes and 8 GB. [Two days](gossip-in-a-large-fleet.md#what-stands-in-the-way) took 1,224 s, 5,708 CPU s and 14.4 GB on 8 cores. Unless a figure says otherwise,
it is from one run on a 32-core VM with a load of 70 to 220, where CPU times are good to about 10%.

## Where the time goes

Seed 51, hours 15 to 18 of the first day, after the first three changes below:

| work | share of CPU |
| --- | --- |
| plans: cohorts 17%, forecasts 10%, gains and the rest 12% | 39% |
| gossip | 25% |
| selecting the next file of a plan | 13% |
| the collector | 7% |
| offers, admission, commits and the rest | 16% |

Most leaves of the profile are first loads of a record, a feed or a file. By hour 13.2 there were 4.8 million offers, and 28,000 plans with 7.6 million cohorts, for 293 CPU s.

**The cores wait for the busiest gateway.** I summed each event's thread time along the longest chain of events that share a node. By hour 18 all events took 803 s, that chain 139 s, and 160 s with the lookahead of 60 s.
One gateway had 103 s itself. No number of cores therefore gives more than 5 times, and a longer lookahead at most 5.8.

## The least that this work needs

Ten minutes at a speed-up of 5 are 3,000 CPU s.

- A day of files moves about 470 TB, which is 16 copies, in about 15 million offers. Two weeks are 210 million offers, or **14 µs for each, with all plans and gossip.** Today that is 60 µs by hour 13, and more later.
- `bench/scale/count.toml` has the same contacts and almost only bundles, and takes 6 ms for each. The 336,000 contacts of two weeks thus use 2,000 of the 3,000 s before any large file moves.

The aim is out of reach for a simulator that runs the daemon's planner and gossip for each file. It would need a model of flows, which says nothing about the product.

## What each change gains

| change | gain | results |
| --- | --- | --- |
| Inventory and simulated store keep only the files of a chunk that they have, about 25 of 256. A file takes 80 bytes instead of 128. | live heap at hour 15: 1,100 to 610 MB | identical |
| Holders are changed in place and point to their holdings. Plans and comparisons reuse their buffers. Acks remove files by chunk. | half of the garbage; with the row above 9% of the CPU | identical |
| Simulated ledgers share equal unions of acks. | those take 23 MB instead of 225, although each relay [now has all](relays-behind-relays.md) | identical |
| The collector's target is 40% from a million files on, and a sample uses all cores. | peak RSS of 70 stations: 624 to 476 MB, for about 20% more CPU, mostly on idle cores | identical |
| A relay does not value a file that a relay outside its model holds. | 8% of the CPU | see below |

"Identical" was checked by all counters at hour 18 of a fleet of 70 stations. A `corrupt` fault now draws from the files in the order of their IDs, and a restart adds them in that order.

**The last row removes an accident.** A plan counted only the holders in its model, and the check for a simultaneous contact counted all. In a large fleet, 13 million files were therefore valued, taken from the queue and skipped by
hour 13, and each skip made the plan stale. Skipping them is right, because their gain ignores a holder, so the plan now omits them.

A quarter of `regional`, with one day of files and the new seeds 71 to 73, on one core:

| | CPU s | `byte_p50`, s | `byte_p99`, s | TiB between relays |
| --- | --- | --- | --- | --- |
| before the last row | 318, 431, 283 | 26,086, 27,939, 26,080 | 67,092, 66,088, 69,147 | 77, 77, 65 |
| **with it** | 288, 393, 266 | 26,135, 28,113, 26,089 | 67,223, 66,454, 69,051 | 77, 77, 65 |
| and no backup with a gain below 0.001 | 223, 315, 217 | 27,944, 30,260, 26,047 | 67,103, 66,093, 68,931 | 42, 47, 37 |

`count` has few large files, and gains only memory: 4.7 to 3.8 GB. With all acks on every relay and the collector's lower target, it needs 667 instead of 497 CPU s.

`protocol-bound` for two weeks (14.0 million files, seed 51) took 241 s, 505 CPU s and 6.3 GB on an idle VM with 8 cores, which meets its aim.

## What lost

- **A least gain for backups** (the last row above; one line, not committed). It removes 42% of the copies between relays but only 20% of the CPU, and costs 7% of the median in two fleets. These fleets' tail is the night, so they cannot show what it costs under losses.
- **A pool of the simulator's transfers** (41bf2386) leaked. An ended link's queue pointed to reused transfers, and those to later links, so `shared` took 880 MB instead of 176. Only a run of several days showed that.
- **Huge pages** saved 8%. They still need a ballast that depends on the allocator.
- I expected half of the CPU from the layout of the records. The profile stayed as flat as it was.

## What stands in the way of 8 GB

At hour 18, 3.8 GB were live, and that was still growing. The hints' indexes had 1.3 GB, the stored files 0.8 GB, and the outlines 0.3 GB. Two weeks add 2.1 GB for the rows and outcomes of 14 million files.

## Whole runs

On idle VMs with 8 cores, seed 51, one run each:

| Commit | `regional` | Wall s | CPU s | Peak GB |
| --- | --- | --- | --- | --- |
| before these changes, another seed | two days of files | 1,224 | 5,708 | 14.4 |
| 41bf2386 | the same | 963 | 5,473 | 8.3 |
| a0296a0a | the same | 867 | 4,973 | 8.3 |
| a0296a0a | two weeks, stopped unfinished | 5,985 | 36,132 | 14.8 |
