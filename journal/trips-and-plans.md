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
