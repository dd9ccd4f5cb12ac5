# Forecast a gateway as a queue, and keep its reservations short

[Booking](booking-uplinks.md) has since replaced the fixed share of the queue and the order of the uplink.

## Problem
A relay with a link to the base counted as a live path of unlimited speed. On `gateways-one`, where 40 vehicles reach 12 to 16 gateways
whose uplinks differ a hundredfold and fail for up to 2 days, 0.4.0 takes 3.7 times the bound, and up to 9.1. Hourly samples of each
gateway showed two causes. Stations and vehicles took a file on a gateway with a week's queue for delivered. And a slow uplink reserved a
whole file at the base, for up to 12 hours, while fast ones skipped it.

No byte crossed two uplinks even before: the base admits each piece once, and `base_link_bytes` is 1.00 to 1.03 per byte.

## Options
`byte_p99` and `byte_p50` on seeds 1 to 7 of `gateways-one`. The standard error of a change is 1 to 3%.

| change | against | p99 | p50 |
| --- | --- | --- | --- |
| A: the gateway publishes its rate and state; a visit counts as a visit of the base after 70% of its queue; offers are 5-minute slices; the uplink is ordered by risk (b981cda1) | 0.4.0 | -39% | +15% |
| no slices | A | +15% | -14% |
| the uplink oldest first | A | -1% | +2% |
| the risk to the power of 2.5 | A | +1% | +1% |
| 25% of the queue precedes a new byte | A | -4% | -2% |
| a vehicle may count on 15% of an uplink instead of 50% | A | +3% | +6% |
| twice the known queue; 30% of the peer's queue; 75% trust in an uplink | A | +2%, +1%, 0% | +1%, +1%, +2% |
| B: at most two slices open, and 30% of the queue | A | -10% | -7% |
| nearly complete files first | B | +6% | -1% |
| that, and slow uplinks avoid large pieces | B | +8% | -2% |
| C: oldest first, planned again when a vehicle adds files (3 seeds) | B, oldest first | -8% | -2% |
| nothing for vehicles while the queue is under 2 hours (3 seeds) | C | +1% | 0% |

**Ordering the uplink by risk lost.** It sent last what a vehicle was taking to a faster gateway, and was in use from b981cda1 to
64b9516c. With vehicles it equals oldest first. On `imaging`, whose satellites give every gateway a copy, it was 20% slower than 0.4.0, where
oldest first is 29% faster. My guess is that each gateway left the oldest files to the others.

Horizons may shrink to a quarter in a fleet with gateways. That gains about a tenth on `satellites` and nothing on `gateways-one`. In a fleet
without gateways it cost 5%.

## Result
Seeds 11 to 40 of `gateways-one`, commit 63d2d7a6. These seeds were run twice, because the first result, 2.37, led to change C.

| | 0.4.0 | now | worst fleet now |
| --- | --- | --- | --- |
| `byte_p99` over `protocol-bound` | 3.66 | 2.08 | 3.19 |
| `byte_p50` over `protocol-bound` | 7.8 | 8.8 | 21.5 |

Every fleet's tail gains, by 17 to 71%. The median is 12% longer, because files that used to wait on a slow gateway now go before newer ones.
The simulation takes a quarter more CPU, mostly for the base's holdings of partly arrived files, which go to every gateway.

## What stands in the way of 1.3
- **`cgr`, which knows every future contact and outage, takes 2.7** on the tuning seeds, and 2.0 on `gateways`. It books whole files, so it is no
  bound, but nothing that we have attains this one.
- **Fast gateways starve.** At 80% load the backlog settles at 21 hours, while the fastest uplink is idle most of the time. One that is
  visited twice a day needs half a day's files that no other gateway delivers first. That is an assignment of files to gateways, which a
  rank per contact does not make.
- **The bound is loose for many stations.** It lets stations forward, and lets one station's early bytes meet another's deadline.
- **The bound of the median gives up the other half of the bytes.** No policy that also serves the tail comes within twice of it at this load.

## On real processes
The emulator found what the simulator could not. A daemon offers up to its send window at once, so a slow gateway reserved its whole
queue at the base, and a fast one delivered 1 of 10 files. That led to change B.

A later shortcut offered vehicles nothing while an uplink had no rate. A slow one has none until its first slice is confirmed, so
a test delivered 0 of 10 files in 3 of 5 runs. The shortcut now ends after 10 s of open transfers, or at a queue of an hour.

With 5 or 6 emulations on 2 cores, that test still fails in about 1 of 100 runs. In the one that I examined, the fast gateway had
18 MB and delivered 12, while the slow uplink was busy to the end. I suspect that it had reserved more than two slices' time, before its rate was right.

In a run with 500 stations and 2,000 vehicles, a gateway spent 43% of its core on plans, mostly comparing all pairs of vehicles. A forecast
now has at most 96 vehicles around its contact, and takes 6 ms to sample at that size. Its effect on latency in such a fleet is not measured.
