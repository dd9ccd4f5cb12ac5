# Refit the planner with stays, trips, plans and links

## Problem
Stays, trips and plans all missed their targets, and the planner had been fitted without them. One simulation takes 25 CPU seconds, and one
fleet's `byte_p99` moves by 5% with any change. A factorial design of 80 simulations resolved only 1.1%, and none of its eight factors moved the tail by twice that.

## Method
As for [arrival curves](arrival-curves.md), the real forecast ran once for each contact, now also with trips, a plan or an hourly link. A replay then moves 120 equal units
a day in 0.07 s, and models stays and their credit, but not the lateness that they cause. Before any fit it gave -12.4% for advised and -7.2% for blind stays, where the
simulator had given -12.8% and -7.1%. Its latencies are about 4% below the simulator's, because it has no pieces, protection or urgent files.

Evolution strategies fitted up to 70 parameters on 111 forecasts of seeds 1 to 4, at 0.85 to 1.5 times the load, half of the runs with stays. Commit edd84f96 has the replay and every variant below.

## Upper bounds
Each row changes only what the forecast knows. The figures are the replay's `byte_p99`, on 18 to 36 fleets, and without `satellites`.

| forecast | mixed fleets | planned fleets |
| --- | --- | --- |
| with the drivers' trips | 0% | |
| with the plan | | -3.7% |
| with trips and an hourly link at the station | -2% | |
| the same with a link on every vehicle | -7% | |
| every true future contact | -12% | -7.4% |
| the same after a fit to it | -13% | |

So no use of a plan can give -10% with this planner, and trips would have to be worth half of a perfect forecast. [Trips and plans](trips-and-plans.md) says why they are not.

## What the fit gains
In the replay, on the fleets of the fit: 1.5% without inputs, 2.4% with a plan, and 2 to 3.5% with stays. The first fit gained 1.3% on its own seeds and 0.3% on the next.
On unused seeds the simulator gives -0.5% ± 0.5 on the mixed fleets and -2.0% ± 0.9 on the planned ones without their plan, with medians that are 1.2% and 2.5% longer.

| change, removed from a fitted model | tail | median | kept |
| --- | --- | --- | --- |
| a station's gain doubles for a file that no relay is expected to deliver | +0.6% | +4% | yes, as `savedContactWeight` |
| the station's cost grows with the age to the power of 3.6, not 2.5 | +0.7% | -1% | 3 |
| the order at the base uses the forecast of the other holders | +0.3 to 0.6% | +0.5% | no: it needs a forecast at the base |
| 30 further exponents, trusts and weights of horizons, together | within 1% either way | | no |

The fit raises the replay's sustained load by about 3%. As a factor on the reason `first-copy`, the first row let a new file overtake an older one whose only copy was on a
vehicle that goes nowhere, which a transcript showed. It now follows the risk at the last horizon, with the same latency. The fit's weight of 1 and saturation of 44 hours
failed two tests of single gains, so they are 0.9 and 47, which costs about 0.5% with stays.

## Designs that lost
| design | result |
| --- | --- |
| A price on the station's later contacts, so that a young file takes a slow carrier and an old one waits for a fast one | between -0.2% and +0.8% at four prices |
| No rank by age for a relay with little to offer | -0.5%, at the limit of what the replay resolves |
| A forecast that is fitted to its Brier score: softer distances, a random pace, and horizons that vary between samples | The fit lowered the score of the holders by about 10% in most families, and raised it in two with late acks. With the other two changes, and the old constants for unknown routes, `byte_p99` rose by 0.8%, and by 0.3% with a plan |
| A learned ranking | about 5% slower at best |

The learned ranking was policy iteration. For sampled decisions, a ghost of the file took the opposite one and then followed the policy without using link time.
The difference of the two costs, including the prices of the later contacts that each used, trained a network of 40 inputs that multiplied the gain. Without those prices it
learned to leave everything to later copies, and took 1.45 times as long. With 50 to 100% of them, prices and gains raised each other until the output was at its limit,
which is the old ranking. I did not find a stable form.

## Wrong guesses
- **The prototypes' gains were lost in the planner.** They were lost in the inputs, which no longer foresee breakdowns.
- **A better calibrated forecast routes better.** It did not, and I did not fit the planner again for it.
- **Protection and urgent files waste the station's windows.** On three fleets they take 5 to 6% and 1.3% of its bytes. Almost no protection gained 1.0% ± 1.1, and no urgent files 1.7% ± 1.1.

## The median without inputs
The fit [lengthened the median](where-the-tail-goes.md#the-targets) of fleets with several hand-offs by up to 31%. I reverted groups of `relayParameters` in commit 5d1ac0ce, on seeds 41 and 42 of
`mine-funnel`, `dispatched-handoffs` and `chain`. All figures are the simulator's, against 0.4.0.

| reverted, on 6 fleets | `byte_p99` | median | worst median |
| --- | --- | --- | --- |
| nothing | -1.1% ± 3.5 | +12.8% ± 4.0 | +31% |
| the three queue parameters | -2.1% ± 2.8 | +12.8% ± 4.1 | +33% |
| the three other trusts | -1.6% ± 2.0 | +13.3% ± 4.0 | +32% |
| `horizonExponent`, from 1.4 to 0.85 | -2.0% ± 2.4 | +8.3% ± 3.8 | +26% |
| `upstreamTrust`, from 0.05 to 0.2 | -1.6% ± 1.4 | +4.5% ± 1.4 | +9% |
| **the last two** | -0.1% ± 1.0 | +0.4% ± 1.0 | +3% |
| all | -0.9% ± 0.5 | -1.0% ± 0.6 | 0% |

I chose the pair from the single reverts, and it was the only candidate that ran on the unused seeds 61 and 62.

| fleets | the fit: `byte_p99`; median | with the pair reverted |
| --- | --- | --- |
| 36 mixed | -1.6% ± 0.9; +0.7% ± 0.7, at worst +15% | -1.0% ± 0.6; -1.0% ± 0.4, at worst +2% |
| the same with stays | -14.8% ± 1.8; -17.6% ± 2.2 | -14.8% ± 1.8; -19.5% ± 1.8 |
| 16 with a plan | -5.2% ± 2.2; +2.2% ± 1.6 | -4.9% ± 2.1; -0.3% ± 0.8 |

The revert is in use. Against the fit, it shortens the median by 1.6% ± 0.5 and changes the tail by +0.7% ± 0.8. The cost is in the fleets with hand-offs: `mine-funnel` keeps 1 to 3 points of its tail's
gain of 11%, and `dispatched-handoffs` 62 keeps 3 of 17. The worst tail is `late-acks` 62 in both builds, at +9% and +11%. On these seeds, stays are just short of their target of -15% in both builds.
Trips, wrong plans, links, the sustained load and the gateway presets were not measured again.

## What stands in the way
Information. The planner is on a plateau for every forecast that I tried, the true one included. Booking whole paths gained 3 to 4 points with a timetable in a prototype, and is
the one structure that I did not try again. The fit merged small files to units, so bundles took no part in it.
