# Advise stays from a vehicle's own credit

## Problem
A prototype cut `byte_p99` by 17% by extending the contacts whose next minutes were worth most. It took its threshold from the whole
fleet, every driver complied, and a stay made no vehicle late.

## Decision
A relay earns credit as a share of its contact time, up to an hour, and spends at most 10 minutes on a stay. A contact whose next bytes have the
top rank may use all of the credit, and each halving of their value leaves 120 s more in reserve. So the threshold follows the budget, and needs
nothing from other nodes.

A node cannot know when its driver would have left, so the driver says so, on the page or with `courier stay`. Without that signal,
counting from the lower quartile of past stops let the stays grow to 21.5% of the contact time, because each lengthened the next
estimate. Counting from the shortest stop keeps the budget, but uses only 0.7%.

## What a stay costs
In the simulator 80% of drivers comply. A vehicle recovers a minute of lateness an hour, and is at most 30 minutes late.

The first model cut a meeting of two vehicles to the overlap of their shifted windows. Stays then gained 4.2%, blind stays lost 3.5%, and one
fleet took five times as long. That model is too harsh: with tracks shifted by up to 10 minutes, contacts computed again from positions keep 97 to
101% of the time between vehicles, and the overlap keeps 54 to 70%. A meeting therefore moves whole. `--fixed-meetings` selects the first model, which suits vehicles
that cross at a fixed time and do not wait. Under it, a third of the reserve gave 4.6%, and a lower threshold 3.7%.

## Result
Seeds 11 and 12 of 18 generators, with `--stays 0.1`, commit 64b9516c against 0.4.0. The blind control gives the same time to contacts at random.

| | `byte_p99` | best fleet | worst fleet | `byte_p50` | contact time |
| --- | --- | --- | --- | --- | --- |
| advised | -12.8% ± 1.8 | -31% | +1% | -19.3% | 4.8%, at most 7.4% |
| blind | -7.1% ± 1.4 | -28% | +9% | -10.2% | 4.8% |

The load that meets a deadline of 72 hours rises by 14%, from 0 to 29%, measured on only 8 fleets. The targets were -15%, 6 points over blind stays, and
+25%. Half of the budget stays unspent: some drivers refuse, some vehicles rarely stop at a fixed node, and a stay is limited to 10 minutes.

On real processes, with every driver complying and no meetings of vehicles, two fleets went from 32.3 to 20.5 hours and from 25.7 to 22.7.
The simulator predicted 23.9 to 19.3 and 25.7 to 21.6.

## A second fit
The [replay](planner-refit.md) compared these rules on 36 to 90 forecasts. Each row is the change of `byte_p99` from the rule before it that was kept.

| change | `byte_p99` | kept |
| --- | --- | --- |
| Each halving reserves 280 s, and a stay at the base uses all credit only for files of 8 hours, not of one | -1.4%, with a tenth less time | yes |
| A stay may last 15 or 20 minutes, not 10 | -1.0%, -1.5% | 20 |
| The threshold follows the link's rate | within 0.3% | no |
| Two vehicles prolong their meeting if both drivers comply, and both pay | -1.1 to -1.8% | no |
| The credit is limited to 20 minutes, not 60 | +2.4% | no |

Saving matters more than spending: the slowest bytes come from a few days, and credit is worth most then. So the unspent budget is mostly no loss. It belongs to
drivers who refuse and to vehicles that meet no fixed node. Stays at meetings would reach the latter, and are the only help for `chain` and `dispatched-handoffs`, which gain about 2%.
I left them out because a driver's signal has no clear meaning while the vehicle is also at a station.

I raised the limit to 20 minutes after seeds 21 and 22 had missed the targets, so the result is from new seeds. The simulator assumes that a driver who complies does so for any length.

| against 0.4.0, 36 fleets each | `byte_p99` | worst fleet | `byte_p50` | contact time |
| --- | --- | --- | --- | --- |
| seeds 21 and 22, 10 minutes (92172c33): advised | -13.9% ± 2.1 | +2%, `chain` | -16.1% | 4.1% |
| blind | -8.4% ± 1.9 | +1% | -6.7% | 4.2% |
| seeds 31 and 32, 20 minutes (f7879729): advised | -14.0% ± 2.9 | +22%, `acklag` | -17.4% | 4.1%, at most 6.9% |
| blind | -6.8% ± 2.0 | +24%, `acklag` | -6.9% | 4.2% |

On that `acklag` fleet the same build without stays is 2% faster than 0.4.0, and both kinds of stay lose. I did not trace why.

The sustained load at 72 hours rises by 14.8% ± 3.1, from -7% (`dispatched-handoffs`) to +37%. That is on only 15 fleets of seed 31, with 10 offered days instead of 21, because one search takes
several minutes. The replay gives +25% on 34 tuning fleets with 21 days and stays of 10 minutes, which the simulator has not confirmed. This command would:

```sh
bench/routing/compare_builds.py mixed 41-42 'courier-0.4.0 --deadline 72h' 'bin/courier --stays 0.1 --deadline 72h' --keys sustained_load
```

## On real processes
`courier emulate` ran `station-errands`, with 15 to 19 nodes, 80% compliance and meetings. No run had a violation or an undelivered file. The figures are changes of `byte_p99`, with the simulator's in parentheses.

| fleets | scale | stays | trips | latency without either, against the simulator's |
| --- | --- | --- | --- | --- |
| seeds 21 to 26, 7 days, stays of 10 minutes | 0.0002 | -19% (-12%), all six gain | -13% (-15%), all six gain | 1.14 to 1.55 |
| seeds 22, 25 and 26, 4 days, stays of 20 minutes | 0.0015 | -11% (-7%), all three gain | -9% (-8%), one loses 3% | 0.98 to 1.13 |

At the smaller scale the station sent old files again and again. A contact then lasts 0.1 to 0.4 s of the host's time, and a receiver confirms at most every 0.1 s, so I infer that
the station missed most confirmations. The emulated drivers stayed up to five times as long as the simulated ones, partly because those runs go on after the last ack. I did not compare that with each vehicle's budget.
