# Book whole paths in sampled futures, and rank by prices

Superseded by [arrival-curves](arrival-curves.md).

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
| final: bystanders only between vehicles, a time scale of up to 18 h, cautious risks | 1.45 | |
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
  queue. A fixed limit of 20 h broke `chain`, whose bound is 65 h. The limit is now 18 h, or the latency in an empty
  fleet if that is longer.
- **Risks multiply along a path.** Then each of the first hops of `chain` is worth as little as any other copy: 170 h, against
  115 h with a risk of 0.1 per hop.
- **Holders behind the peer never count.** At the base that ignores all other carriers, and cost 6.2% ± 1.1%. It now applies
  only between two vehicles: at depots and stations it took fleet 2 from 26 to 34 h.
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

## Two other designs
Commit bfd86cc has both. Figures are for the 30 fleets.

| design | against the bound | median in hours | link bytes |
| --- | --- | --- | --- |
| one ranking by sampled gain | 1.448 | 18.3 | 5.90 |
| one primary copy by expected cost, and redundancy only in the time that this leaves | 1.436 | 18.2 | 5.95 |
| a station gives each relay at most half of a new file | 1.518 | 21.6 | 5.74 |

Primary-first shares the forecast and the prices, and ties within the noise of about 1.5%: the queue discount already does
most of what its strict order does. I kept the single ranking, because it needs no second rule and was the one tested against
dropouts. Halves make every file wait for a second carrier. They helped one fleet in eight in the prototype (fleet 78: 67 to 54 h).
A planner that could tell when they help would gain, but a greedy gain per transfer never prefers the first half.

## Where it loses
On unused seeds the presets are 10% slower than under the old policy, `govan` 17% and `small-disk` 30%.

- `govan` lies on a line between latency and bytes. With the time scale at 1.1 times the empty fleet's latency, seed 1 took 26 h
  with 8.0 link bytes. With the final limit it took 27 h with 5.6, against 26 h and 6.8 for the old policy. I chose on that one
  seed, and seeds 101 to 103 then showed a larger loss. `maxScaleHours` is the first thing to measure again, on many seeds.
- In traces of `acklag` and `small-disk`, most late files were on a carrier that met the base but had no time for them. A priced
  route says that any file can pay its way through, so the station counts all of them as delivered. Discounting the files
  beyond the carrier's booked capacity, a reaction time that grows with the ack lag, ignoring other holders at the base, and
  letting files age blindly without a queue each changed nothing beyond noise on 10 to 17 scenarios.
- On `small-disk` backups also fill disks that first copies need days later, beyond the horizon: the median is 55 h against 31.
- A simulation takes two to four times as long as before.

## Common causes
With independent failures, five holders look safe, and `TestDeadOrAwayRelays` failed with a median of 1.2 times the oracle
and one seed at 2.8. Making each failure predict the next passed, but flooded a convoy with whole copies, as the protection
transcript showed at once. The correlation now applies only as the peer leaves later than the holders, so copies spread over
time. A cheaper setting (`baseRisk` 0.04, `reactionTime` 0.4, half the correlation and loss odds) failed that test with a
median of 1.16. I chose the cautious one, so that test took part in the tuning and is not independent evidence.

The prototype and its variant with true contacts were not committed: they read their constants from the environment and
the scenario through a global.
