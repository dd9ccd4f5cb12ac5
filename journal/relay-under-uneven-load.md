# A relay under uneven load

## Problem

Every benchmark of a relay's memory gave each of 60 holders all files, and every ack was one range. `bench/ledger/uneven_relay.py` gives each holder another random part. The 500 stations' acks have 400,000 gaps
by Zipf's law, and file sizes follow a Pareto distribution. With 65,000 unbundled files, the relay peaked at **446 MiB** instead of 109. All figures are single runs on a busy 32-core VM.

| cause | how it showed | fix |
| --- | --- | --- |
| Files with equal holders form a cohort, so each file was its own, with 14 holders. The members' slice grew by copying, and the cohorts kept every copy alive. | 295 MB allocated in the first plan at the base, and 1.9 s to the first block | Beyond 8,192 cohorts a chunk is split only by the two nodes' own pieces, and by whether a third has a file complete. Members come in blocks. |
| Each status copied all acks to count the delivered files. | 86% of all allocations of an idle relay, which peaked at 78 to 107 MiB | It counts in place: 52 MiB. |

With both, the relay peaks at 114 MiB, sends its first block after 0.5 s, and needs 89 instead of 171 µs of CPU for each file that it unloads. With 2 million files in bundles it peaks at 96 MiB.
All acks take 0.98 MB in a first contact, and a repeated contact 0.7 to 0.9 kB.

## What went wrong

A plan skips a file that has more holders than its cohort, so I expected coarse cohorts to starve files, and exempted them. The test passed without that exemption: each plan omits what the peer has got, so the next one is exact further on.
I removed it.
