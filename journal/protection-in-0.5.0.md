# Two doubts about protection in release 0.5.0

## Are files protected later than under 0.4.0?

The [long trials](promise-check-of-0.5.0.md) lost 19 to 22% of their files with a station's store, against 8% at release 0.3.0. I ran the trial of b6389564 and that of this release at the same
time, with `-files 2000` and the seeds 5000 to 5015, on a 32-core VM with a load of 60 to 310. All 32 passed.

| | Accepted | Lost with a store | Range of one trial | Link faults, which count contacts |
| --- | --- | --- | --- | --- |
| 0.4.0 | 32,197 | 16.7% | 6.5 to 26.6% | 1,313 |
| 0.5.0 | 32,559 | 21.0% | 5.2 to 36.5% | 1,232 |

So 0.4.0 loses twice the 8% on a busy machine too. The remaining 4.4 points have a standard error of 2.7, and this release lost more in 10 of the 16 pairs. That neither shows nor excludes a regression.
After five pairs I had 12% against 20% and suspected the bundles. On four seeds, a build without bundles lost 19%, this release 22% and 0.4.0 20%, which is within the noise.

The stations' listings in the last eight pairs give the share of the pending files from `send` that were protected, or that had fewer than k pieces on relays:

| Age, s | under 2 | 2 to 5 | 5 to 10 | over 10 |
| --- | --- | --- | --- | --- |
| protected: 0.4.0, 0.5.0 | 8%, 10% | 21%, 26% | 27%, 36% | 36%, 28% |
| under k pieces: 0.4.0, 0.5.0 | 70%, 68% | 44%, 43% | 35%, 33% | 21%, 37% |

Young files are protected no later. More of the old ones lack pieces, and I did not find why.

The simulator has no such noise. On the 12 fastest fleets of `compare_builds.py mixed 41`, the time until a file is protected or delivered changed by -0.2% ± 0.8% at the median and +0.9% ± 1.0% at the
99th percentile, and the protected bytes by -2.1% ± 1.2%. Those runs merge files to 1 GB, so they do not test bundles.

## A holder outside the forecast delays protection

A node that knows over 192 others [models only a neighbourhood](simulating-500-stations.md#on-one-core). A plan counts each file's holders within that model. At the file's turn,
`takeProposal` compares that with the holders in the ledger, and takes a difference for a simultaneous contact that has just sent the file. A holder outside the model makes the
difference permanent. The station then skips every copy of the class `ClassGain`, protecting shares included, until the file is 60 hours old and the class `ClassAged` sends it.

In `TestHolderOutsideTheForecastDelaysNoProtection`, relays call hourly and a relay of another route has a copy. The file is protected after 2 hours, and after 60 once the station
knows 200 unrelated relays. The test is expected to fail. The status stays right, because it lists the file as unprotected, and an exposed file still gets its first copy.

I tried exempting the protecting shares of a partial model from that comparison, which gives 5 hours in the test. It gained nothing in `regional` with 100 stations, 400 vehicles, 4 gateways and 200 files a day each:

| One run each | Protected or delivered: p50, p99 | Protected before delivery | `byte_p99` |
| --- | --- | --- | --- |
| this release | 24,839 s, 71,657 s | 62.1% | 73,898 s |
| with the exemption | 24,924 s, 71,542 s | 61.9% | 73,663 s |

That fleet delivers 99% of its bytes within 21 hours, and I did not count its skipped shares. The bug matters where delivery takes days. A whole fix would count the unmodelled holders
in the plan too. I left the scheduler unchanged.
