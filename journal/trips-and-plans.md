# Trust trips and plans as far as they have been right

## Problem
Prototypes gained 7% from each vehicle's next stop and 8 to 10% from a timetable. Their announcements foresaw breakdowns and meetings of vehicles.

## Decision
Trips and plans spread as hints. A node scores each source against the contacts that it later learns of, and its forecast follows the source in that
share of its sampled futures. In the simulator a driver announces only what was intended, and a plan has no delays or cancellations.

## Result
Commit 8bb37120, on seeds from 11.

| input | fleets | `byte_p99` | best fleet | worst fleet | `byte_p50` | CPU | target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| trips | 36 | +0.2% ± 0.9 | -15% | +14% | +0.1% | +50% | -6% |
| a plan | 32 | -4.2% ± 0.9 | -18% | +2% | +0.9% | +50% | -10% |
| a plan that is 7 hours late, or names the wrong vehicles | 32 | -0.6% ± 0.8 | -14% | +9% | +2.2% | +38% | at most +3% |
| trips, stays and an hourly link of 100 MB | 36 | -15.7% ± 2.5 | -49% | +1% | -19.9% | +25% | -25% |

Without any new input, `byte_p99` changes by -0.2% ± 0.5 on 36 fleets, from -7 to +9%, and `byte_p50` by +1.1% ± 0.4. The CPU time is 23% higher. All CPU
figures compare runs under different loads of the machine, and include the other changes since 0.4.0.

**Trips gain nothing on average.** The 3.4% ± 2.1 on the tuning seed did not repeat, and two emulations on real processes show no gain either.

**A plan does not foresee what sets the tail,** which is breakdowns and cancellations. `cgr` knows those too, and gains only 12% on `timetable` and `satellites`.

## Attempts that failed
On the tuning seeds, with a plan: a computed risk of cancellation gained 3.5% instead of 3.6%. Shorter horizons cost 5% on `timetable`. Other weights for the queues and less protection
gained nothing, and a lower threshold for hand-offs cost 1.6%. With trips, weighing a broken trip 2.5 times as much changed nothing.

The planner's parameters were fitted without these inputs, and it ranks a contact without booking a path. Both remain to be tried.

## Why trips gain nothing there
The Brier score of a vehicle's next visit of the base, forecast at the station, shows what the announcements contain. It is the mean of 18 fleets.

| announcements | the peer | other holders |
| --- | --- | --- |
| none | 0.044 | 0.067 |
| what the drivers intend | 0.036 | 0.060 |
| the same stops with their true times | 0.031 | 0.050 |
| the true next stop and its true time, at every call | 0.012 | 0.023 |

The last row is about what the prototype knew. A perfect forecast [gains 12%](planner-refit.md#upper-bounds), and honest trips remove a sixth of the error. In the five dispatched families a driver knows
only the present job, so no vehicle at the station has a trip to announce. In the others most vehicles keep one route, which their history shows.

`station-errands` is the missing case: each trip leads to the base or to a work site, and only its driver knows which. I added that family after these results, so it is no part of the target.

## After the refit
Commit 92172c33 against 0.4.0, on seeds from 21, and f7879729 on seeds from 31 for `station-errands`. The last column is against the same build without the input.

| input | fleets | `byte_p99` | worst fleet | `byte_p50` | the input alone |
| --- | --- | --- | --- | --- | --- |
| none | 36 mixed | -0.5% ± 0.5 | +8%, `weather` | +1.2% | |
| trips | 36 mixed | -0.3% ± 0.7 | +12%, `late-acks` | +0.3% | +0.2% ± 0.5 |
| none | 30 of `station-errands` | -1.2% ± 1.1 | +12% | +0.2% | |
| trips | 30 of `station-errands` | -14.8% ± 1.6 | +5% | -17.9% | -13.8% |
| none | 32 planned | -2.0% ± 0.9 | +12%, `timetable` | +2.5% | |
| a plan | 32 planned | -5.8% ± 1.2 | +5%, `timetable` | +0.9% | -3.8% ± 0.9 |
| a wrong plan | 32 planned | -1.8% ± 0.9 | +13%, `timetable` | +2.6% | +0.2% ± 0.4, at most +7% |
| `cgr`, which knows the future | 32 planned | -13.6% ± 2.9 | +21%, `satellites` | -2.6% | |
| stays of 10 minutes, trips and a link at the station | 36 mixed | -17.1% ± 3.4 | +2%, `chain` | -16.9% | |
| the same with a link of 10 MB a day on each vehicle | 36 mixed | -19.1% ± 3.4 | -1% | -19.1% | |
| stays of 20 minutes, trips and a link at the station (f7879729, seeds 31 and 32) | 36 mixed | -17.0% ± 2.9 | +7%, `dispatched-handoffs` | -18.3% | |
| the same with the links on the vehicles | 36 mixed | -19.8% ± 2.7 | 0% | -20.8% | |

The station's link carried 18 MB in a whole run, and the vehicles' links 2.4 GB together. With trips, `byte_p999` of one `late-acks` fleet rose by 82%. I did not trace that.
