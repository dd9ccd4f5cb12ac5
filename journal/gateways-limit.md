# Keep the booking: no causal policy that was tried reaches 1.3 times the bound

## Problem
With [booking](booking-uplinks.md), `gateways-one` takes 1.64 times `protocol-bound` at `byte_p99` and 7.9 times at the median. The aims are 1.3 and 2.
The bound knows every outage and breakdown, and its median abandons the slower half of the bytes. Was the rest within reach of another design?

Ratios are geometric means, with files merged to 1 GB. Seeds 1 to 10 were for tuning, where a change has a standard error of 1.2%. Seeds from 101 were not.
Commit 3435c649 has the variants, the trace and the idealized model.

## Where the time goes
The table follows the piece that completed each file, on seeds 1 to 10.

| mean hours | 45th to 55th percentile | slowest 2% |
| --- | --- | --- |
| at the station, before the first copy | 4.0 | 5.3 |
| at the station, until the copy that won | 5.1 | 10.2 |
| on vehicles | 10.4 | 11.9 |
| on a gateway that passed it on | 0.9 | 1.5 |
| in an outage of the last gateway | 0.4 | 0.8 |
| in that gateway's queue | 7.4 | 11.0 |
| from the file's first piece at the base to its last | 2.8 | 3.6 |
| total | 31.0 | 44.2 |

- **No time is lost behind duplicates on an uplink,** because the base admits each piece once. They use the station's windows, 2.7 copies of each byte on seed 1.
- **Most uplinks are busy 80 to 100% of the time.** The idle time belongs to a few fast gateways that few vehicles reach from the station. The uplinks in use are thus
  loaded far above the nominal 80%, and a small loss of throughput adds hours of backlog.
- The same departures in the order of acceptance would give 1.36 instead of 1.62. Without the wait for each file's last piece it would be 1.60, and on `imaging` 2.27 instead of 2.40.

## What a causal policy reaches
The idealized model has no protocol, divides files at any byte, and shows every node the true holdings and queues of all. No policy in it knows a future outage.

| policy | knows of the vehicles | seeds 1 to 10: p99, p50 | 101 to 130: p99 (worst), p50 |
| --- | --- | --- | --- |
| courier | their histories, by gossip | 1.62, 8.3 | 1.64 (2.26), 7.9 |
| courier with hourly gossip between station and base | the same | 1.61, 8.3 | |
| courier with the timetable | the timetable | 1.60, 8.3 | |
| model: each byte books its earliest delivery | the timetable | 1.54, 7.9 | 1.55 (1.95), 7.4 |
| model: each byte books the last slot before a deadline of 1.45 times the bound | the timetable | 1.50, 8.1 | |
| model: prices of uplinks and contacts from a convex program over 66 hours, with future offers | the timetable | 1.50, 7.4 | 1.51 (1.81), 6.8 |
| that program | every delay, cancellation and breakdown | 1.43, 7.2 | 1.44 (1.83), 6.7 |

These are heuristics and no bounds. But the best with complete present knowledge is 8% ahead of courier, and meets 1.3 on none of 30 fleets. With the vehicles' future it does on 5.

**The median.** `fluid_optimum.py --tail-hours` knows the whole future. With a tail of 1.3 times the bound, its least median on seeds 1 to 10 is 4.4 times the bound's (3.7 to 5.8).
In the model, sending the newest file first on every uplink gives a median of 6.8 and a tail of 3.8. Doing so only while the queue has slack made both worse.

## Options in the real planner
| variant, against 1.62 and 8.3 unless stated | p99 | p50 |
| --- | --- | --- |
| book each sampled future in 48 slots, with the capacity of every visit | 1.68 | 8.7 |
| that with longer horizons | 1.67 | 8.2 |
| the model's deadlines as a bonus, with the deadline taken from the bound | 1.61 | 8.0 |
| plan again after 0.3 of a contact, which gains 4% in the model | 1.63 | |
| a cost that rises with the fifth power of the age | 1.64 | 8.5 |
| gateways publish the age that their queue has reached; 10 stations, against 1.43 | 1.42 | unchanged |
| the same with 40 stations, 5 fleets, against 1.78 | 1.76 | unchanged |
| a slow uplink avoids shared files, and a fast one may overtake its reservation; `imaging`, 5 fleets, against 2.39 | 2.33 | unchanged |
| an unmeasured uplink has the mean rate of the others; 30 fleets of two days, against 1.52 | 1.53 | unchanged |
| slow files begin earlier, and stations sample 16 futures; seeds 101 to 130, against 1.64 | 1.65 | unchanged |

None is in use, and the uplink's record is unchanged. The last was the best of 206 runs with random settings of 24 parameters and rules. Each of its parts seemed to gain 1.6 ± 0.7% there.

In the model, prices for the delay that a byte adds to later ones lost (1.60 and more, against 1.50 with the same knowledge), and a price from each uplink's utilization gained nothing.
So backpressure does not replace the booking.

## Wrong guesses
- I expected stale queue lengths to cost most. Fresh ones gain nothing.
- I expected the linear program to use the fast gateways more. On seeds 2 and 4 its daily bytes for each gateway are close to courier's. It gains by matching ages to rides.
- A gateway counted as unlimited until its first confirmation. It now publishes the upper limit that its open slice implies. That corrects its first hours, and no gain in latency was measured.

## Other shapes
[Measurements](../docs/measurements.md) has the presets. On 5 fleets like `regional` with 40 stations and 120 vehicles, the tail is 1.58 (0.4.0: 2.35) and the median 3.0 (3.0).
One like `bench/scale/count.toml` with 40 stations and 240,000 unmerged files takes 1.01 and 1.04, as with 0.4.0. Neither was run with 500 stations.
`govan`, `funnel`, `chain` and `weather` have no gateway, and give identical results with and without the upper limit.

## On real processes
57 processes played two days of seed 101, 400 files, at `--scale 0.001 --speed 400`, on a VM with a load of 60 to 270. Every run delivered all files without a violation.
The rates that the gateways published were within 8% of the true ones above 10 MB a day.

| `byte_p99` and `byte_p50`, h | emulated | simulated at that scale |
| --- | --- | --- |
| 0.4.0 | 69.5, 23.7 | 72.6, 22.8 |
| now | 50.8, 27.8 and 49.6, 26.5 | 33 to 39, 25 to 26 (6 seeds) |

**The emulated tail is a third longer than the simulated one, and the cause is not known.** In both runs, the slowest files were those of the first 10 hours. The sampled inventories
show their copies only on vehicles and slow gateways for over a day. At this scale, control bytes are a quarter to a half of the traffic on the slowest uplinks.

## What remains
- Explain that emulation, on an idle machine.
- With several stations the gap is wider. On three of four fleets with 10 stations the linear program takes under 1.1, the model 1.3 to 1.6 with the vehicles' future, and courier 1.45 to 1.85.
- The convex program would shorten the median by 13% and the tail by 8%, if every node had complete knowledge. A gateway has neither the vehicles' holdings nor the stations' future offers.
