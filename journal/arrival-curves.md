# Rank transfers by arrival curves instead of booked paths

This entry supersedes [path booking](path-booking.md) and [link and disk prices](link-and-disk-price.md). The
[replay forecast](replay-forecast.md) stays, with [one correction](silent-vehicles.md).

## Problem
Latencies here are `byte_p99` over `protocol-bound`, as geometric means. On ten fleets with a 5-day ack lag, 0.2.0 took 4.58, and
the 128-line `timetable` baseline with one fixed setting took 2.09. That baseline has no model of capacity. It multiplies the
holders' survival curves and sends until the link is cut. On the field fleets the same setting takes 1.71 against 1.37, and on
`chain` 8.8 against 2.0. So the booking knew something that mattered, and also did something that was fatal.

A simulation of 0.2.0 took 42 to 187 CPU seconds, and one fleet's result moves by 5 to 10% with any change. That allows about one
decision per five minutes on 32 cores, which is how the booking had collected five corrections.

## A replay that is 300 times faster
The forecast hardly depends on the policy, because it is made from contacts and not from files. So I ran the real forecast once for
every contact of about 400 fleets and stored, for each node, its probability of reaching the base by eight horizons and the
capacity of those contacts. A replay then moves 110 equal units a day. A node knows another's holdings, and the acks, as of the
last contact that it has heard of. The replay has no pieces, control bytes or simultaneous contacts, and takes 0.04 to 0.15 s a fleet.

Evolution strategies fitted the parameters: 128 mirrored pairs a step, each pair on one random fleet, and about 100 steps. The
objective was the mean logarithm of the latency quantiles from 0.98 to 0.997, plus 0.15 times that of the mean and 0.05 times that
of the 0.999 quantile. Training used field and dispatched seeds from 4, preset seeds 3 to 9, `random` and `random-wide` 1 to 50, and
five of the ten late-ack fleets (4 to 8). The replay is in `bench/routing/replay` of the commit "Add the fast replay that fitted the
planner". It is a second simulator, so it does not stay in the tree.

My worry was that it would not transfer. The first port gave 1.33 on five late-ack fleets and 1.31 on 24 field fleets in the real
simulator, where the replay had about 1.37 and 1.27.

## The model
A gain is the sum over the horizons of: the cost of being late then, times the probability that every other holder is late, times the
probability that the peer is not. A holder's probability is multiplied by capacity / (capacity + queue), where the queue is its share of
the older files. With my first guesses for all parameters, this already took 1.59 on late acks, and 1.59 on the field fleets.

Each row removes one thing from a fitted model, over all fleets of the replay. "Objective" is the exponential of the one above.

| change to the first model (72 parameters) | objective | field | dispatched | late acks | `small-disk` |
| --- | --- | --- | --- | --- | --- |
| none | 1.374 | 1.28 | 1.46 | 1.85 | 4.5 |
| other holders' hand-offs do not count | 1.627 | 1.39 | 1.89 | 2.08 | 4.9 |
| the cost keeps rising with age | 1.442 | 1.31 | 1.46 | 2.74 | 4.4 |
| disks have no price | 1.421 | 1.28 | 1.46 | 1.85 | 15.4 |
| a carrier can unload everything | 1.404 | 1.28 | 1.45 | 2.00 | 4.8 |
| a feeder can hand on everything | 1.390 | 1.29 | 1.49 | 1.92 | 4.5 |
| a station ignores its own later contacts | 1.386 | 1.31 | 1.47 | 1.78 | 4.2 |
| at the base, other holders do not count | 1.378 | 1.28 | 1.46 | 1.87 | 4.5 |
| failures are independent | 1.371 | 1.28 | 1.46 | 1.84 | 4.3 |

That fit had seen none of the ten late-ack fleets. The last two rows removed the forecast at the base and the correlation of failures, which was a mistake (see below).
The next models had about 30 parameters, and the corrected forecast.

| change to the last model | objective | remark |
| --- | --- | --- |
| none | 1.330 | late acks 1.36 |
| holders behind the peer count like the others | 1.352 | dispatched 1.52 against 1.44: each waits for the others |
| the base gets strictly the oldest first | 1.335 | |
| a node's own files count by their position in its queue | 1.328 | rejected, see below |
| fitted again with six more parameters | 1.337 | the plateau |

In the real simulator I then compared two variants on 89 fleets, with three seeds each. The second drops an exemption from the disk
price for copies that move closer, and plans and forecasts half as often. Field fleets took 1.306 and 1.310, presets 1.667 and 1.655, and
late acks 1.349 and 1.347. The second needed 10% less CPU time, so it stays.

## Wrong guesses
- **More samples would help.** Four times as many changed nothing on 53 fleets (1.346 against 1.336, together with the first version
  of the silence rule). So there are now fewer: 6 at a station and 3 at a relay, from 6 donors' histories instead of 10.
- **Fixed horizons serve every fleet.** `chain` took 2.39 in the simulator against 1.81, because its paths end beyond 90 hours. The
  horizons now stretch with the station's forecast latency: 1.93 against 2.55 in the replay, after a new fit.
- **The optimizer would notice a wrong order.** A station valued each file by its own position in the queue, so the newest gained most.
  The fit hid that behind an age exponent of 3.5. The transcripts showed it at once: `z, y` before `c, d`. Any byte that leaves
  advances the whole queue, so each now counts as the last. The latency is equal, and a backlog cannot starve its oldest files.
- **The remaining gap is in the parameters.** Fitting on `small-disk` alone gave 4.6 against 5.2, on `chain` alone 1.97 against 1.92, and on
  the four hardest families alone at most 8%. What is left is that nobody knows when a dispatched vehicle leaves, or how long its window will be.

## Common causes came back
The replay said that correlated failures do not matter, and `TestDeadOrAwayRelays` then failed: the files on ten vanished relays took 1.16 and
then 1.19 times as long as with an oracle, against a limit of 1.15. An earlier version had passed, so I ran each candidate with three seeds of the
nodes' generators. The truth was about 1.22. Too few training fleets lose ten relays at once for the fit to notice.

| candidate, on the 16 fleets of 30 relays | ratio to the oracle | hours |
| --- | --- | --- |
| none | 1.10 to 1.30 | 54 to 61 |
| no rule for silent vehicles; less trust in visits; twice the samples; a steeper cost | 1.10 to 1.32 | |
| stalls are more often losses | 1.01 to 1.22 | |
| the last piece has 85 or 97% of a file's cost | 1.18 to 1.33 | |
| an outage raises the risk of the whole copies | 1.17 to 1.39 | |
| **an outage gives a whole copy 5% of a first copy's gain** | **1.02 to 1.04** | **44 to 45** |
| the same with 20% | 0.99 to 1.00 | 42 to 43 |

I scanned parameters for three rounds before I printed one file's transfers, which took a minute and showed the cause. The slow files had two
whole copies and four shares of parity, all in the lost convoy. The shares made the file look safe whatever the risk of the whole copies, so later
relays got nothing, or a complement of pieces that were already lost. The outage now bypasses all holdings. That test thus took part in the design.
The insurance costs something elsewhere: late acks went from about 1.35 to 1.41, and field fleets from 1.310 to 1.314.

Its control then failed instead: without any repair, the spread copies saved three of its five fleets. I first made the control trust a holder after 6
hours instead of 24, and another model's review judged that weaker, because it also blocks ordinary backups. The control now runs on every fleet of the
test, and must fail the test's own criterion. The limits and the workload are unchanged.

## Where it still loses
`small-disk` stays near a round trip. Its carriers can load about as much as is offered, so most files get one or two copies, and 5 to
10% of them are on a carrier whose window at the base is too short. They left the station on time, and most had only one to three holders.
`cgr` takes 1.2 there because it knows each window. [Parity across files](cross-file-parity.md) gained 3 to 9%.

On the unused seeds, `govan` only equals 0.1.0 (1.71 against 1.70), although it was 6% faster on the two development seeds. Five fleets of
`random_fleet.py` took 1.50 against 1.41 for 0.2.0, after 1.28 against about 1.33 on nine development fleets. I do not know whether that is noise.
