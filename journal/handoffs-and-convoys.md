# Decide which holders compete with a transfer

Superseded by [path-booking](path-booking.md).

`utility` lost to `prophet` on `convoy`, took 2.9 times the bound on `chain`, and missed its target on `funnel`.

## Method
Each run logged every transfer. A script then followed the last piece of each file back to the station, and compared the
latest 3% of the bytes with all. Figures are geometric means, without urgent files and with files merged to 1.5 GB (500 MB
in the first traces). Percentages come from runs that varied many settings at once, by regression with a term per seed;
"tail" is the mean of the byte quantiles 0.97 to 0.995. Compare within a table only.

## Convoys: simultaneous contacts sent the same files
Bytes waited 11 to 29 h for their first copy, and 4 h under `prophet`. Three wrong guesses followed from that.

| guess | remedy | result on `convoy` |
| --- | --- | --- |
| backups of old files outrank first copies | a constant added to the cost of having no holder | `byte_p99` 76.3 to 73.6 h, `byte_p50` 27.1 to 21.9 h; `chain` 202 to 258 h |
| a copy in the same convoy is taken for a backup | one random stream per convoy (cf40b92) | tail +1.2% ± 1.6 |
| first copies still rank too low | ten times their rank | `byte_p99` 76.0 to 80.1 h, `byte_p50` 22.4 to 21.4 h |

The last result showed that the station did not know that it was sending backups. The four members of a convoy connect
together. Each contact planned from the same snapshot, and sent the same oldest files for two thirds of its window.
A planner now looks up the holders of a cohort again when the cohort reaches the head of its queue, and adds each new
complete copy to the sampled outcomes. That needs no rollout.

| seeds 1 to 4, hours | `convoy` `byte_p99` | `byte_p50` | `funnel` `byte_p99` | `govan` `byte_p99` |
| --- | --- | --- | --- | --- |
| before | 76.0 | 22.4 | 57.8 | 27.0 |
| new holders count | 47.6 | 16.5 | 58.2 | 27.0 |
| also one random stream per convoy | 48.1 | 16.6 | | |

The first version had a bug that no percentile showed: it took a relay whose pieces the base already had for a new copy.
One file of `chain` got no copy for 400 h, and was not delivered. `TestHoldersOfDeliveredPiecesDoNotDelayTheRest` covers it.

A new plan still does not see the unoffered rest of a cohort that another contact has begun.

## Chains: many distant holders looked like one near the base
The latest bytes reached a relay two hops from the base after 127 h, against a mean of 39 h. Each holder's hand-off had an
independent onward delay, so the earliest of many distant holders beat the peer, and old files gained nothing.

| `chain`, seeds 1 to 3 | `byte_p99` | `byte_p50` |
| --- | --- | --- |
| before | 202 h | 80 h |
| one quantile of the onward delay per sample, for all relays | 174 h | 77 h |
| **also, a relay ignores holders farther from the base than the peer** | 162 h | 83 h |
| the same by leaving them out of the snapshot, which also changes the time scale | 169 h | 86 h |
| only leaving them out of the snapshot, at stations too | 191 h | 103 h |

The two kept changes replace the discount of rival hand-offs. Without it the tail changed by -3.6% on `daylight`, -3.0% on
`convoy`, -1.2% on `chain` and -0.8% on `govan`. Hand-offs that never fail changed `byte_p99` by under 3% either way.

## Funnel: late files had too few carriers
At an age of 24 h the latest files were on 1.6 relays that meet the base, against a mean of 2.8. Trucks then had 11 more
contacts with the base before such a file arrived, and holders of the file had only one. Only the feeders that happen to be
at the depot can load a truck, so copies between feeders, and between parked trucks, are worth more than rollouts show.

| change | `funnel` tail, ± 0.6 to 1.1 | link bytes | `govan` tail, ± 0.6 | kept |
| --- | --- | --- | --- | --- |
| 0.7 times the time scale on relays | -5.3% | +3.6% | -0.7% | 0.65, unless the relay meets both ends |
| lateral price 0.1, not 0.6 | -3.2% | +5.0% | +0.5% | 0.05 |
| that price also from a carrier without a station to a feeder | -2.0% | +5.2% | -0.8% | yes |
| 40 samples on a relay, not 24 | -1.1% | +0.2% | +0.5% | no |
| more weight on the next hours | -0.9% | +1.6% | -0.4% | no |
| rank divided by the number of carriers | +0.6% | -0.7% | +0.1% | no |
| no later copy can arrive within 1.5 time scales | +5.0% | -1.1% | | no |

On seeds 5 to 8 the kept rows took `funnel` from 57.3 to 50.4 h, and from 9.6 to 12.0 link bytes per byte. `govan` stayed at
28.2 to 28.3 h, with 6.9 link bytes instead of 6.6; at 1.8 times its load (2 seeds) it went from 64.0 to 65.6 h. A carrier
price of 2.6 instead of 1.6 gave 6.4 link bytes and 29.0 h.

## Result
Seeds 5 to 8 at commit 8df0fa2. The baselines were not tuned again, and merging to 1.5 GB may cost them more than `utility`.

| scenario | bound | `byte_p99` | baseline's | ratio of the excess over the bound | `byte_p50` | baseline's |
| --- | --- | --- | --- | --- | --- | --- |
| `funnel` | 33.5 | 50.5 | 70.2, `epidemic` | 0.46 | 26.8 | 31.5 |
| `convoy` | 29.7 | 45.9 | 74.8, `prophet` | 0.36 | 16.7 | 18.7 |
| `chain` | 67.7 | 139.9 | 342.6, `epidemic` | 0.26 | 73.8 | 103.2 |

`first` has a slightly lower `byte_p50` on `funnel` (26.5 h) and `chain` (71.3 h), with a `byte_p99` of 98 and 357 h.
On `chain` the load is 50 to 65% of the capacity of each of five stages, and the forecast does not model their queues.
