# Keep whole copies and the present ranking

## Problem
`cgr` knows the future and takes 1.2 times the bound where courier takes 1.54, but the true future gains courier only 12%. So some decision of the planner might be unable to use what it knows. I
traced the slowest bytes, measured what each leg could gain at most, and tried the structures that this suggested. Commit 0ce352c2 has the tools and the variants.

## Where the time goes
The simulator logged every transfer of `govan`. The tail is the slowest 2% of the bytes, and a cell has seeds 1 and 2. The last column is seed 1.

| | all bytes | tail | tail at 1.8 times the load |
| --- | --- | --- | --- |
| latency | 13 h | 26 h | 73 h |
| until the first copy has left the station | 1.3, 1.1 h | 2.0, 2.7 h | 36 h |
| copies from the station; on all links | 2.9; 11 | 4.3, 3.8; 12 | 2.5; 10 |
| bytes of which a whole copy was carried past the base | 58% | 62, 41% | 64% |
| the mean time from that visit to the delivery | 2.6 h | 4.8, 5.1 h | 11 h |
| from the first to the last piece at the base | 0.6 h | 2.8, 4.4 h | 4.6 h |

The slowest bytes are not neglected: they leave within 3 hours and have more copies than the others. Three or four of the 21 days have 66 to 78% of them. The station's windows are all full. At the
base the drones' windows are 70% used and the trucks' 30%, so short windows decide while no large vehicle arrives.

The [replay](planner-refit.md) then ran with one leg at a time unlimited. The figures are `byte_p99` in hours.

| unlimited links | 8 of `govan` | 33 other fleets |
| --- | --- | --- |
| none | 26.5 | 46.5 |
| at the station | 20.9 | 35.7 |
| between relays | 23.6 | 34.2 |
| at the base | 22.9 | 42.6 |
| at the station and between relays, so no copy is ever chosen | **20.6** | 28.1 |
| all | 12.1 | 22.2 |

On `govan`, 12 hours are travel, 8.5 are the base's windows, and 6 are all choices of copies together. `cgr` recovers 3.5 of those 6 by knowing every contact: it is 14% faster than courier on these seeds, at 1.33 times
the bound. The bound also gives up 1% of the bytes and serves the others out of order. So on `govan` a planner without foresight competes for less than 14%, not for the 40% that the ratio of 1.65 suggests.

## Designs that lost
**Shares instead of whole copies.** The station sends 2.9 copies of each byte, and a byte is late if all three carriers are. With a quarter of a file on each of 12 carriers, any four would do. An earlier
trial had kept the valuation of whole copies, so I gave the replay four pieces a file, a cost by the expected shortfall, and a discount on each further piece for one peer, and fitted that on `govan`.

| | `govan`: tail, median | 17 other fleets |
| --- | --- | --- |
| whole copies | 27.2, 13.2 h | 48.8, 16.4 h |
| shares, fitted | 26.5, 14.6 h | 51.7, 20.4 h |
| the fitted parameters without the discount | 26.6, 13.4 h | 50.8, 18.5 h |

Spreading itself gains 0.5% for a median that is 9% longer. I infer that the carriers are late together, because the late days are those on which none arrives.

**A price on the station's queue.** At 1.8 times the load, first copies wait 36 hours while 40% of the station's bytes are further copies. Every holder has a queue then, so each looks unreliable. I tried three
signals of congestion, each on the exponent of the risk, the number of holders, the age's exponent and the saved link time. The figures are changes of the replay's tail.

| signal | `govan`: at 1; at its sustained load | other fleets |
| --- | --- | --- |
| the wait of the oldest file without a copy, on the risk's exponent | +0.5%; -8% | 0%; -2% |
| the same, and a bonus for first copies | +1%; -12% | +0.5%; -2% |
| a node's queue over its capacity, at every node | +2%; -12% | 0%; -3% |
| the bytes without a copy over the capacity | +1%; -14% | +2%; -2% |
| a fit of all but the last | +1%; -17% | 0%; -4% |

The first row went into the simulator (0672e4af). At 1.8 times the load, three fleets had a median that was 11% shorter and the same tail (-0.5% ± 1.9): the wait at the station fell, and the late files spent that time on slow
carriers without a backup. At the normal load `mass-dropout` and `weather` lost 13 and 14%, and 18 fleets +0.4% ± 1.2. I removed it. Whoever cares more for the median under overload should start there.

| other change, in the replay | tail |
| --- | --- |
| all parameters fitted on `govan` alone, in 22 steps | 0% there |
| at the base, pieces that complete no file count 2 or 6 hours younger | within 0.7% |
| at the base, a forecast of the other holders; no weight for them | +2%; +0.4% on `govan` |
| a reserve for stays that follows the vehicle's income, or the congestion | within 0.6% |
| stays at meetings of vehicles | -0.5%, and -3% under load |

## What changed
**The rest of a copy ranks by what it adds.** If the complement of a cut file was worth more per byte than a whole copy, it went first, but the remaining pieces kept the mean gain of the whole. Its effect on the tail is below what I could resolve.

**Bundles are a quarter as large while most contacts are cut.** A bundle has the age of its oldest member, so its younger members overtake single files. On the [tight fleets](bundle-size.md), against no bundles:

| seeds 1 to 8 | `byte_p99` | control bytes |
| --- | --- | --- |
| before | +1.7% ± 0.6 | -72% |
| a cohort has the age of its first file; four times as many cohorts | +1.1%; +1.1% | |
| always 64 KiB | -0.1% ± 0.2 | -60% |
| **a quarter while most contacts are cut** | +0.5% ± 0.2 | -68% |
| an eighth | +0.2% ± 0.3 | -65% |
| the quarter on 16 unused seeds | **+0.1% ± 0.4** | -70% |

Without `--merge-below`, four fleets of `govan` take -0.9% ± 1.3 with bundles against none, so the fit on merged files holds for them.

## Two slow fleets
`acklag` 32 had lost 22% with stays, and `late-acks` 21 12% with trips. Neither repeats: stays now gain 4%, and trips lose 2% with a `byte_p999` that is 14% shorter. In both, three days
hold 70 to 90% of the tail, so one carrier's load moves the percentile. I did not separate that chance from the fix in 31825ac8. `acklag` 42 shows the range: 0.4.0 takes 80 hours and the present code 66.

## Two tests that the refit changed
- `TestCreditIsKeptForValuableTransfers` (f7879729) is as strict. Its stops doubled with the limit of a stay, so the last stay is still cut by that limit, and a missing reserve is now noticed at 95 s instead of 46.
- The transcript `priorities.txt` (cee750d0) had become **weaker.** It accepted spare pieces of a bulk file before the backup of a normal one, against its own comment. That was the fault in the rest of a copy, and those pieces are gone from it.

## The targets
Commit 379c371b against 0.4.0, on seeds from 41, which took no part in any choice. The sustained load is interpolated from up to four simulations (`--estimate-load`).

| input | fleets | result | worst fleet | target |
| --- | --- | --- | --- | --- |
| none | 36 | -1.0% ± 1.0; median +2.7% ± 1.0 | +15%, `late-acks`; median +31%, `mine-funnel` | no slower: met for the tail, **missed** for the median |
| stays | 36 | -17.2% ± 2.4; blind -8.6% ± 1.6 | +8%, `chain` | -15% and 6 points: met |
| stays, sustained load | 35 | +21.7% ± 2.1 | -3%, `mine-funnel` | +25%: **missed** |
| trips | 36 | -1.5% ± 1.0 | +13%, `late-acks` | -6%: **missed** |
| a plan | 32 | -6.8% ± 1.5 | +2%, `midway-hut` | -10%: **missed** |
| a wrong plan | 32 | -2.9% ± 0.9 | +6%, `crew-rotation` | at most +3%: met in the mean |
| stays, trips and an hourly link | 36 | -19.3% ± 2.8 | +4%, `chain` | -25%: **missed** |
| newest first, against oldest first in this build | 30 | fresh median 15.0 h, drain -1.8% | 17.8 h; 0% | 20 h and +3%: met |

The stays' rule is that of the [second fit](advised-stays.md), which measured -14.0% ± 2.9 and +14.8% ± 3.1. The first differs within the noise between seeds. The second had 10 offered days, not 21. One `chain` fleet
misses the deadline at half of its load in both builds, and is left out.

## What stands in the way
- **Sustained load.** Near the deadline, stays make the complying vehicles' stops 24% longer, which is about 19% of all stops, for 22% more load. They do not reach meetings of vehicles, so `mine-funnel`, `dispatched-handoffs` and `chain` gain -3 to 10%.
- **Trips.** They add 0.5% to no input, because [honest announcements](trips-and-plans.md#why-trips-gain-nothing-there) remove only a sixth of the forecast's error.
- **Plans.** `cgr`, with every true contact, gains 14.0% ± 3.4 on these fleets. The target asks for 70% of that from a plan that lacks the breakdowns and cancellations.
- **All together.** Trips and the station's link add 2 points to stays. The prototype's -27% had foreseen breakdowns and free gossip between all nodes.
- **The median without inputs.** It is 3 to 31% longer on the fleets with several hand-offs: `mine-funnel`, `dispatched-handoffs` and `chain`. The cause is the refit's `relayParameters` (cee750d0). With the
  earlier ones, seed 41 of the first two has the median and the tail of 0.4.0 again, so `mine-funnel` also loses the 10% that its tail had gained. The earlier `stationParameters` do not restore the median.
  A [later comparison](planner-refit.md#the-median-without-inputs) on 36 fleets restored `horizonExponent` and `upstreamTrust`, which removed the regression.
