# Favor first copies while a station has a queue

Superseded by [path-booking](path-booking.md).

## Problem
`utility` sustained 73% of the bound's load on `govan`. A trace of seed 1 at 1.8 times the load showed why.
Every station contact was full and files waited 10 to 45 h for their first copy, yet 30% of the bytes given
to relays with a route never reached the base. They were backups. The cost rate grows with the cube of age,
so a modest risk to an old file outranked the first copy of a younger one, although each backup delays the
whole queue.

## Method
Changing [one constant at a time](utility-ranking.md) on five seeds cannot resolve less than about 2%. Here
every run sets all constants high or low by a row of a Hadamard matrix, and is paired with its mirror image
on the same seed. Regression then gives 23 effects from 48 runs. The response is the mean of ten byte
quantiles from 0.97 to 0.996. Seeds are 1 to 20, with urgent files removed and others merged to 1 GB.
Effects under about 1.5% did not repeat from one design to the next.

Change of that tail latency in percent, from the low to the high value:

| idea | low, high | govan and dropout | govan at 1.7x | acklag |
| --- | --- | --- | --- | --- |
| station: fallback time | 0.75, 1.3 | -6.3 | -13.9 | -7.1 |
| station: capacity factor | 1, 1.45 | -4.4 | -8.4 | -1.1 |
| station: weight of other relays' hand-offs | 0.2, 0.8 | -3.0 | -8.3 | -3.3 |
| station: gain times (expected cost)^x | -0.35, 0.35 | -1.9 | -16.3 | -4.4 |
| station: bonus for a byte that saves a resend | 0, 6 | -2.5 | -1.7 | 0.7 |
| weight of the backlog's age in the time scale | 0.6, 1 | 0.0 | -9.6 | 2.2 |
| rollouts pull files with few holders first | off, on | 0.9 | -5.8 | 0.5 |
| relay: fallback time | 0.75, 1.3 | 1.0 | 4.5 | 0.1 |

The first six rows say one thing: a station should trust the copies that it has made, the more so under load.
Relays want no such change, which sweeps of shared constants had hidden. A second design split the last row:
a longer fallback time gains 2.6% between relays, and loses 2.7% when the peer is the base.

## Choice
Three ways to depend on the load were equal. `byte_p99` at 1.9x on three seeds was 75.7 h with a time scale
that grows with the station's queue, 76.7 h with a bonus that does, and 77.1 h with some of each. The time
scale needs no new term in the gain, so it stays.

Geometric means in hours over 3 or 4 seeds, before and after commit a522ed2, which also has
[outages](common-cause-loss.md):

| | `byte_p99` | `byte_p50` |
| --- | --- | --- |
| govan at 1.8x | 78.1, 56.9 | 41.4, 29.5 |
| govan | 27.2, 26.8 | 13.5, 12.8 |
| acklag | 66.7, 64.9 | 20.4, 19.3 |
| convoy | 77.1, 80.7 | 29.2, 23.2 |
| funnel | 54.6, 59.5 | 28.5, 28.2 |

I had left `funnel` out of the designs, and it lost 9%. The constants were then tuned again with it.

One flaw remains. Until the first news of the base no relay has a known route, so every file counts as queued.
On `acklag` that lasts five days. Counting any holder until then took the first week's `byte_p99` from 61.1 to
55.8 h on seeds 1 to 10, but single seeds moved by -28 to +26%. That is too uncertain to adopt without more seeds.
The final runs suggest that it matters: over seeds 101 to 105 the median of `acklag` went from 62.2 to 60.8 h with all
the routing changes, but its worst seed from 65.9 to 86.9 h.

## The median on acklag
`first` has a `byte_p50` of 18.3 h there (seeds 1 to 4), because it sends new files before backups.

| change | `byte_p50` | `byte_p99` |
| --- | --- | --- |
| none | 19.1 | 60.2 |
| weight of the news age in the time scale 0.25, not 0.1 | 18.5 | 68.6 |
| extra cost rate of 10 while a file is younger than about 1.7 time scales | 18.5 | 59.2 |
| the same with 30 | 15.8 | 83.2 |

The third row looks free, but a rate of 8 cost `govan` 2.7% of `byte_p99`, the figure that matters most. None was kept.

## What did not help at the reference load
| idea | tail | link bytes |
| --- | --- | --- |
| no copies to a relay that will pass the station first; only 6% of those bytes are used | +1.9% | -6.6% |
| a price on windows that the station can still fill | 0.0% | 0.0% |
| gain divided by the square root of the number of holders | +0.7% | -0.8% |
| relay: gain divided by the square root of the expected cost | -0.9% | +5.9% |
| stratified samples | +0.3% | +0.3% |
| 64 samples at a relay, not 24 (31% more CPU time) | -0.9% | +0.1% |
| 5 plans per contact, not 1.5 (19% more CPU time) | -0.3% | -0.6% |

Commit cd3a194 has the first three and the extra cost rate.
Whatever changes the number of copies between relays moves along one line, of about 1% of latency for 4% of
link bytes.

To see whether many small gains add up, I rewrote the policy for a fluid model: units of 2 GB, instant
contacts, and forecasts drawn from the true distribution of 80 seeds. An evolution strategy on 49 constants
took `byte_p99` from 29.3 to 27.6 h in 8 generations, and to 27.4 h in 16, for 21% more link bytes. That is
nearly the same line. So neither the constants nor the learning of the forecast keep `govan` near 1.5 times
its bound. In traces, late bytes were mostly on a truck that broke down or stayed at the station, or were
offered when few relays left. The bound knows both in advance, and also chooses which 1% of bytes to give up.

I had expected that model to be 40 times as fast as the simulator. It was 7 times as fast, so I stopped.
