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
