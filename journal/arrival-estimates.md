# Estimating when a file arrives

The target is an 80% interval that holds 70 to 90% of arrivals in simulation. The scheduler has forecasts,
but they rank transfers and were never calibrated, and the base runs no plan for a file of which it has no
piece. So the estimate uses only observed latencies.

The measure samples the base at 300 regular instants of a run, and checks the interval of every pending file
that the base has heard of. The base hears late of most files, so these are the slow ones.

## What to condition on
Three Kaplan-Meier estimators were tried in a throwaway script on 28-day runs with 200 files a day, seeds 1
and 2, with a 14-day window. Each cell has the coverage and the interval score in hours (width plus ten
times the miss; lower is better).

| scenario | latency given age | remaining time given the reason | given both |
| --- | --- | --- | --- |
| govan | 79%, 14; 80%, 15 | 79%, 15; 77%, 15 | 79%, 15; 77%, 15 |
| acklag | 74%, 37; 75%, 35 | 79%, 37; 77%, 36 | 78%, 36; 76%, 36 |
| small-disk | 78%, 116; 76%, 147 | 82%, 115; 81%, 145 | 80%, 113; 79%, 153 |
| chain | 79%, 93; 78%, 87 | 82%, 96; 79%, 94 | 80%, 93; 79%, 87 |
| weather | 80%, 33; 77%, 20 | 79%, 29; 77%, 18 | 77%, 29; 77%, 18 |
| three | 63%, 67; 64%, 21 | 89%, 29; 58%, 25 | 65%, 43; 52%, 26 |

I expected "on a relay" against "at the station" to matter most. It gains about 10% in `weather` and nothing
consistent elsewhere, probably because the base's news of the holders is as old as the trip. It also needs
stored snapshots, while age needs only the history. Age won.

## Small fleets
With three relays, hundreds of files arrive together, so a month is a dozen observations. The quantiles of
n observations hold a new one with a probability of only 0.8 n/(n+1), and the tails are narrowed to correct that.

| `three`, 90 days, from seed 101 | inside | no estimate |
| --- | --- | --- |
| n = hours with an arrival, 14-day window (3 seeds) | 68% | 21% |
| 30-day window (3 seeds) | 72% | 14% |
| n = Kish's effective count, as batches differ in size (5 seeds) | 76% | 17% |

## Outages
The first full run, on seeds 201 and 202, gave 77 to 81% on ten presets and **27% on `blackout`**: for a month
afterwards, new files inherited the latencies of those that had waited 14 days. Options, on two small runs:

| `blackout`, 40 files a day | inside | score | with an estimate |
| --- | --- | --- | --- |
| unchanged | 42%, 22% | 506, 593 | 97%, 97% |
| hazards from the last 60 batches only | 48%, 32% | 338, 431 | 96%, 97% |
| the clock stops during an outage | 61%, 65% | 259, 203 | 85%, 86% |
| both | 62%, 55% | 177, 158 | 84%, 86% |
| **start again after the outage, and count ages from its end** | 69%, 80% | 213, 160 | 76%, 72% |

The queue after an outage is a regime that the earlier data does not describe, and saying nothing for the
first days is the honest answer. My first version also took a slow fleet's first delivery for the end of an
outage; the unit tests caught it. `docs/measurements.md` has the final figures, on new seeds.

## One truck on a timetable
The only truck calls every 12 h and has just left, and a file that it announced but did not carry was "expected in 1.7 h (80%:
20 min to 3 h)". Recent files had all been accepted shortly before the truck came, so their latencies were short. Age alone does
not know that nothing arrives between visits.

The model now fits a second curve, to the gaps between the base's visits, and raises each quantile to that of the next visit.
Only relays that were present at a delivery of the station count, so a parked relay or another station's truck does not shorten
the gaps. I rejected gaps between deliveries without trying them: with one file a day and a truck every hour they are 24 times too long.

| seeds from 401 | latency only: inside, early, late, width | with the next visit |
| --- | --- | --- |
| `timetable`, 20 seeds | 80%, 4%, 16%, 10 h | 81%, 11%, 8%, 6 h |
| `three`, 20 seeds | 80%, 12%, 8%, 37 h | 79%, 13%, 8%, 37 h |
| ten large presets, 2 seeds | 75 to 82% inside | the same within 1 point |

The coverage test could not have found this fault: the old intervals held 80% on a timetable too, by being wide and starting
at an impossible time. `chain` did not finish within 15 minutes on a busy VM with either model.

## The queue after an outage
With the scheduler of release 0.3.0, `blackout` fell to 67% on seeds 401 and 402, with 28% of the files early. While a backlog drains,
latencies follow the length of one queue, so the deliveries of successive hours are not independent, and the correction for few
observations was too small. After an outage, the effective count now groups deliveries by day. I tried no other length.

| `blackout`, one run for each seed | groups of an hour: inside; mean of the median widths | groups of a day |
| --- | --- | --- |
| 401 to 406, on which I found the fault | 69, 66, 81, 74, 56, 78%; 84 h | 75, 69, 87, 82, 66, 80%; 102 h |
| 501 to 506, new | 73, 76, 67, 81, 79, 80%; 84 h | 77, 79, 77, 86, 85, 85%; 102 h |

The intervals are 22% wider, and two of twelve runs are still under 70%. The misses remain one-sided, because the model does not
extrapolate the shrinking queue. `three` and `timetable` did not change.
