# Book whole paths in sampled futures, and rank by prices

## Problem
The old `utility` simulated only the last hop. On random fleets it was 1.74 times the bound, and with late acks it
collapsed: backups of old files made the queue that made files old. One copy booked along whole paths of the true plan
reached 1.2.

## Design
In each [sampled future](replay-forecast.md), all files take their earliest paths, oldest first. That alone cannot rank
a transfer. The oldest file in a queue gains only 20 minutes from the present contact, while its true value is that the
whole queue moves up. A linear program would give that as dual prices, but is far too slow for a simulation.

The greedy booking can be differentiated instead. A full resource was filled by one load, and one more byte of it moves a
byte of that load off its last path. Everything on both paths filled later, so a reverse pass yields all prices in the time
of the booking. A gain is then the priced cost of a file without the peer, minus that with it.

## Steps
Geometric mean of `byte_p99` over `protocol-bound`, with 14 offered days and files merged to 1 GB. The 30 fleets are those
of `random_fleet.py` 1 to 96 with a bound of at most 72 h and under 10,000 contacts. The 12 presets have seed 1.

| version | 30 fleets | presets |
| --- | --- | --- |
| old `utility` | 1.94 | 1.79 |
| first prototype (nine hard fleets, where the old one has 2.07) | 3.01 | |
| a probably delivered file does not age; unknown routes (the same nine) | 1.74 | |
| risks per hop, a cost that stays convex | 1.50 | |
| backups discounted during a queue, urgent files not flooded for ever, a calibrated forecast | 1.41 | 2.06 |
| retries, the riskiest hop instead of a product, bystanders ignored everywhere | 1.49 | 1.82 |
| the planner of row 4 with the true contacts | 1.34 | |
| `cgr`: one copy, the true plan, one central planner | 1.08 | |

[Measurements](../docs/measurements.md#routing) has the final version on new seeds.

## Wrong guesses
- **Prices alone would stop the collapse.** They did not. A sample assumes that all later contacts carry first copies, so it
  thinks that a queue drains soon. On fleet 92 carriers left with 300 of 370 GB already delivered while new files waited.
  It took two corrections: no ageing while an ack cannot have returned, and a discount on backups that grows with the queue.
- **Urgent files are cheap.** They are 0.5% of the bytes, but every carrier got all of the last five days. They took 10 to
  15% of each contact on fleet 84.
- **The time scale can follow the predicted latency.** It ran away to 400 h, because a longer scale tolerates a longer
  queue. A fixed limit of 20 h broke `chain`, whose bound is 65 h. The limit is now the latency in an empty fleet.
- **Risks multiply along a path.** Then each of the first hops of `chain` is worth as little as any other copy: 170 h, against
  115 h with a risk of 0.1 per hop.
- **Holders behind the peer never count.** At the base that ignores all other carriers, and cost 6.2% ± 1.1%. It now applies
  only between relays.
- **A station should model which files an overloaded carrier drops.** With true contacts that helped. With sampled ones it
  gave 1.41 against 1.42, for more link bytes on presets. Removed.

## What each parameter gains
Each run sets all factors high or low at random, and is paired with its mirror image on the same fleet. The response is the
mean of ten byte quantiles near 0.99. Each design had 88 to 137 pairs, and a standard error of 0.9 to 1.5%.

| factor | low, high | tail | link bytes |
| --- | --- | --- | --- |
| `maxScaleRatio` | 0.9, 1.7 | +4.6% | -6.7% |
| `queueWeight` | 0.5, 3; then 3, 9 | -3.7%; -1.7% | -2.5%; +1.4% |
| `stationAgeExponent` | 0.2, 1.2; then 0.4, 1.3 | -2.8%; +0.7% | 0%; +1.1% |
| `lateralPrice` | 0.08, 0.4 | +2.7% | -6.8% |
| `reactionTime` | 0.4, 1.2 | +2.0% | +3.5% |
| `rivalWeight` | 0.1, 1 | +1.6% | -6.8% |
| `retryTime` | none, 3 | -1.1% | -2.9% |
| `baseRisk` | 0.03, 0.1 | +0.3% | +7.0% |
| `encounterRisk` | 0.25, 0.55 | +1.3% | +3.0% |
| `depotRisk` | 0.1, 0.35 | 0% | +2.1% |
| `linkPrice` | 0.008, 0.03 | -0.5% | -2.3% |
| `fullDiskPrice` | 0.2, 1.5 | +0.6% | 0% |
| `protectionGain` | 0, 0.1 | +0.5% | +0.1% |
| `horizon` | 4, 7 | +0.4% | +2.9% |
| samples at a station; at a relay | 6, 20; 3, 8 | +0.5%; +0.5% | -2.1%; -0.4% |
| plans per contact at a station | 1, 4 | +0.2% | +0.9% |

## Common causes
With independent failures, five holders look safe, and `TestDeadOrAwayRelays` failed with a median of 1.2 times the oracle
and one seed at 2.8. Making each failure predict the next passed, but flooded a convoy with whole copies, as the protection
transcript showed at once. The correlation now applies only as the peer leaves later than the holders, so copies spread over
time. A cheaper setting (`baseRisk` 0.04, `reactionTime` 0.4, half the correlation and loss odds) failed that test with a
median of 1.16. I chose the cautious one, so that test took part in the tuning and is not independent evidence.

The prototype and its variant with true contacts were not committed: they read their constants from the environment and
the scenario through a global.
