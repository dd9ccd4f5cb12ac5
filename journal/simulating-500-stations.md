# Simulating 500 stations and their bound

[Gossip in a large fleet](gossip-in-a-large-fleet.md) and [a later profile](simulator-memory-and-cpu.md) supersede the last section.

The aim was 10 minutes and 8 GB each for two weeks of the preset `regional`: 14 million files and 336,000 contacts. Release 0.4.0 ran out of 10 GB in both. All
figures are single runs on a VM with a load of 100 to 200.

## The bound

Each station had a flow problem with the whole fleet, each step of the search copied every file, and the flags and the conversion to payloads copied them four more times. A
station's problem now has only the nodes that it meets, if the stations times the contacts exceed 2 million. All other nodes count as the base, which is a relaxation.

| `protocol-bound` | wall s | CPU s | peak RSS |
| --- | --- | --- | --- |
| 2 days | 82 | 62 | 1.5 GB |
| 14 days | 420 | 439 | 8.4 GB, with 2.8 GB live during the search |

With the collector's target at 40%, 14 days take 306 s, 489 CPU s and 7.0 GB. A signal now abandons the computation, because one maximum flow cannot be interrupted.

## Bundles

Stations run `scheduler/bundling`. On `govan`, seeds 301 to 303:

| members; bundles | `byte_p99`, h | `urgent_p99`, h | peak pieces on relays, millions | CPU s |
| --- | --- | --- | --- | --- |
| none | 24.5, 28.9, 24.4 | 12.0, 12.5, 12.4 | 1.46, 1.62, 1.46 | 110, 120, 113 |
| 4 MiB; 64 MiB (the default) | 23.7, 29.8, 24.1 | the same | 1.35, 1.46, 1.31 | 105, 106, 113 |
| 32 MiB; 256 MiB | 24.5, 28.7, 24.1 | the same | 0.89, 0.90, 0.76 | 90, 94, 87 |

Neither size costs latency beyond the noise. I expected bundles to make `regional` small, but only 38% of its files have 4 MiB or less, so 620,000 a day still travel
alone. 91% have 64 MiB or less.

## On one core

Vehicles leave at about hour 6. The table has the CPU seconds until hour 11.2 of the first day, with two days of files.

| | CPU s | peak RSS |
| --- | --- | --- |
| claims skipped for a disk with room for any, and idle forecasts freed | 224 | 6.6 GB |
| and the forecast bounded to a neighbourhood | 193 | 5.9 GB |

Before the first change the claims took 23% of the time. A busy hour now takes about 100 s, and that was still growing, so two weeks need at least 5 hours.
Before the second change the rest was spread: gossip 36% (`Ledger.ListMissing` 22%), forecasts 20%, cohorts 15%. No single fix gains a factor of 30.

## On all cores

Each node has its own queue of events, and an event runs when it is first on both of its nodes (340d087a). A link's own steps need no lookahead, because they hold both ends. Only waking
another link involves a third node, so that is delayed by 60 s, and no event starts more than 60 s after the earliest running one. Events are ordered by time, origin and the origin's
counter, so the result is the same on any number of cores. Faults and samples run alone. Fleets below 256 nodes keep one queue, and their latencies and traffic were unchanged.

I rejected windows with barriers without building them: 10 s of this fleet are 80 ms of CPU, of which one plan can take half. Connected components fail too, because the uplinks join all gateways.

`bench/scale/count.toml` is the same fleet with small files, for five days. These are single runs on at most 12 cores of a VM with a load of 20 to 300.

| | CPU s to hour 36 | nodes that a vehicle knows then | whole run: wall s, CPU s |
| --- | --- | --- | --- |
| parallel | 498 | | |
| an index of each station's authors, and three smaller changes (9dbe7f27) | 421 | 544 | 364, 1,748 |
| neighbors' reports only near a full relay, in a first form that took 9% itself | 398 | 344 | |
| bf1751a6 | | | 466, 1,243, with 7.7 GB |

`byte_p99` was 66,331 s and 66,313 s in the two whole runs, and the control bytes fell from 28 to 23 GB. The busiest gateway had 5% of the work and the base 3%, which limits the speed-up
to between 12 and 18. I saw 5 to 6 on the busy machine, and have no run on an idle one.

## The aim is still missed

`regional` needs about 160 CPU s for a busy hour, and has 4.2 GB live after 14 hours. Two weeks are therefore about 30,000 CPU s, or over half an hour at the best speed-up, and well over 8 GB.
That is an extrapolation. The profile is flat: plans 34%, gossip 28%, the collector 11%, and no function above 5%. These remain:

- **620,000 files a day travel alone,** and each is copied about ten times. Members of up to 32 MiB cost no latency in the table above.
- **A ledger never forgets a node.** A vehicle knew 940 after four days, before the change of the neighbors' reports, at about 1 kB each. Its stations change, because it adopts those of
  every file that it takes at a gateway.
- **Every relay keeps every station's acks,** which fragment where members and single files share a range of IDs. They took 700 MB in all, before delivered and settled files shared their ranges.
