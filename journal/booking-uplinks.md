# Book the uplinks, the oldest files first

[A later study](gateways-limit.md) has the present figures, and what a causal policy can reach.

## Problem
After [the first design](gateways.md), `gateways-one` took 2.08 times the bound at `byte_p99` and 8.8 times at the median. The aims were 1.3 and 2.
Ratios are geometric means over `protocol-bound`, with files merged to 1 GB. Seeds 1 to 10 are for tuning.

## Diagnosis
| variant, seeds 1 to 4 | p99 | p50 |
| --- | --- | --- |
| unchanged | 1.76 | 9.0 |
| the true contacts as a plan | 1.70 | 8.8 |
| all links but the uplinks 10 times faster | 1.05 | 5.6 |
| uplinks 100 times faster | 0.70 | 2.4 |
| a linear program that knows the future | about 1.16 | |

- **The fast gateways are short of supply.** The generator's 80% refers to a flow that ignores the order of contacts. Attaining it needs every vehicle that is
  bound for a fast gateway to carry files that no other uplink sends first. In seed 4 the three fastest received 256 GB a day and sent 221. The largest backlog
  was 1.3 to 1.5 times the bound, and the order of service added 10 to 20%.
- **The bound respects rates and outages,** which are contacts like any other. It is loose because a late byte may meet an early one's deadline.
  `bench/routing/fluid_optimum.py` gives each batch of offers its own deadline. On seeds 41 to 50 its estimate is 1.18 times the bound (1.06 to 1.37). It was about 1.8
  on two `imaging` fleets and 1.4 on one of `satellites`. It rounds times both ways, so it is no bound, and `protocol-bound` is unchanged.
- That program needs almost no hand-offs: 96% or more of its bytes go from the station to one vehicle and one gateway.

## Options
Commit e0533db9 has most variants, selected by environment variables. One fleet's change has a deviation of about 4%.

| seeds 1 to 10 | p99 | p50 |
| --- | --- | --- |
| unchanged | 1.87 | 8.9 |
| first copies count 4 times | 1.83 | 8.4 |
| A: book the uplinks in 8 slots, count copies for one gateway as one, trust hand-offs 0.4 as much, and count first copies 4 times | 1.66 | 8.5 |
| A with a price for bytes that use an otherwise idle uplink | 1.67 | 8.2 |
| that without the factor for first copies | 1.79 | 9.1 |
| A with the price, hand-offs limited by the booking, and uplinks ordered by the booked wait elsewhere | 1.70 | 8.1 |

- **Booking alone lost:** 2.19 against 1.76 on seeds 1 to 4. A new file found every slot taken, gained little, and stayed at the station while repeats of old files filled the link.
- With fixed factors, fleets with one added gateway lost 3 to 9%. Both factors now follow the share of visits that meet a queue of over 10 hours. `govan`, `funnel` and `chain` with a
  gateway of 40 Mbit/s then changed by 0, +2 and +5% on four seeds each, with nearly the final values.
- A random search of 17 parameters in 169 runs found a flat optimum. Three times the samples and other slot lengths changed nothing.
- Withholding relays' copies with a gain below 0.02 saved a third of their bytes and cost 3%. Below 0.2 it cost 17%.

The order of an uplink was tried on top of A and the [refit](planner-refit.md), on seeds 1 to 10:

| a file counts as younger by | `gateways-one` | `imaging` |
| --- | --- | --- |
| 4 hours for each doubling of the gateways that have it | 1.66 | 2.70 |
| 0.3 times what the shortest other queue lacks of 24 hours | 1.62 | 2.57 |
| **5 hours times the other holders' share of the rate** | 1.62 | 2.56 |
| both | 1.62 | 2.59 |

The whole difference of the queues, instead of 0.3 of it, made `imaging` 10% slower. A fixed assignment of files to gateways was not built. A slow gateway would hear of it
by a vehicle, no sooner than the file reaches the fast one, and a lost assignment must wait for a round trip.

## Result
Commit bf1751a6, on seeds from 41, which were run once. The worst fleet is in brackets.

| fleets | 0.4.0 | first design | now | p99 against 0.4.0 | median: 0.4.0, now |
| --- | --- | --- | --- | --- | --- |
| 30 `gateways-one` | 3.27 (5.40) | 2.00 (2.93) | 1.71 (2.35) | -48% (-29%) | 7.8, 8.0 |
| 10 `gateways` | 2.43 (5.40) | 1.76 (5.16) | 1.72 (5.14) | -29% (-2%) | 3.8, 3.7 |
| 10 `satellites` | 2.01 (2.41) | 1.79 (2.26) | 1.66 (2.20) | -17% (-7%) | 2.3, 2.4 |
| 10 `imaging` | 4.76 (7.20) | 3.05 (4.40) | 2.66 (4.01) | -44% (-38%) | 15.3, 14.1 |

On `gateways-one` the refit and other changes account for 2.00 to 1.93, and this entry for the rest. Its first ten fleets take 1.47 times the linear program's estimate.
Simulations take 8 to 21% more CPU than with the first design. Without a gateway, no booking is made.

58 real processes played three days of seed 41 with 200 files a day, at `--scale 0.001 --speed 400`. Both builds ran at once on a VM with a load above 100, and delivered all 600 files.

| `byte_p99` and `byte_p50`, h | emulated | simulated |
| --- | --- | --- |
| first design, eb17eb99 | 50.2, 27.9 | 44.1, 25.4 |
| booking without the new order, 7121a6be | 39.0, 26.8 | 38.3, 25.9 |

Without `--speed`, that fleet advanced by a tenth of a day in 150 s, because each slice of 30 s waits for all gateways and the base.

## What stands in the way
- **1.3 is 10% above what a router with the whole future attains,** outages included, and below it on 1 of 10 fleets.
- **A median of twice the bound is below the travel time:** with uplinks that are 100 times faster it is 2.4. Besides, busy uplinks fix the mean latency, so
  sending half of the bytes at once would make the others wait longer than today's tail.
- **Booking gains nothing with 20 stations.** A station knows only the size of the other stations' queues, not their ages, and the tail there is at stations whose lines
  reach only slow gateways. Publishing the age of a gateway's oldest file was not tried.

## A slow uplink reserved too much
`TestVehicleTakesFilesFromASlowGatewayToAFastOne` failed in 1% of runs. A slice followed the published rate, and doubled without one, so a plan between the first
confirmation and the next publication doubled it: 1,400 s were open in a unit test, instead of 600. The rate could also be published with a transfer's bytes but without its time.
Slices now follow the meter itself, and begin at 32 kB. The test then passed 240 of 240 runs, six at a time on two cores. At the old rate that would happen with a chance of 9%.
