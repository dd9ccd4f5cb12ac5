# Where a contact's time goes with real content

The pipeline benchmark has random bytes, 32 cores and a flash disk. A station has JPEGs and seismic data, four slow cores and a hard
disk. This entry has the measurements that chose the work in [deferred-compression.md](deferred-compression.md) and
[long-runs.md](long-runs.md), and the same measurements afterwards.

## Method

`bench/contacts/measure.py` runs real processes in a network namespace. The mix has 1,003 MB in 53 files: 45% JPEG, 45% seismic data and
10% video. Each node has two cores. The emulated hard disk serves 100 MB/s, with 10 ms for a seek and 20 ms for a flush, and neither
reorders nor caches. On it a plain read gets 89 MB/s, and `rsync --fsync` writes 65. The shares are samples of thread states.
Each row is one run on a 32-core VM with a load average of 20 to 60. The hard disk rows repeat within 3%.

## Release 0.4.0 (b6389564)

Each phase has one or two machines, so its tail is that of its bytes.

| phase | s | limit in s, and how it is counted | computing, disk, waiting | why it ends so late |
| --- | --- | --- | --- | --- |
| accept | 53.1 | 0.7: hashing and copying random bytes | 100, 0, 0% | Recoding takes 211 CPU s for a GB of JPEG, which is 86% of the time. |
| to a relay, unlimited link | 1.0 | 0.6: the station's CPU time | 85, 9, 6% | |
| to the base at 400 Mbit/s, with the ack | 32.0 | 14.0: the link | base 100, 0, 0%; relay 7, 0, 93% | Half of the bytes are acked at 20.6 s, and three quarters at 29.1. The link is idle for the last 17.9 s while the base decodes. |
| a burst beside a waiting relay, one core | 49.7 | 15.5: the link | station 89, 4, 7%; relay 8, 1, 91% | The link is used for 31% of the time. |

| on hard disks, without recoding | MB/s | limit | seeks, flushes per GB | computing, disk, waiting | cause |
| --- | --- | --- | --- | --- | --- |
| accept | 55 | 65 | 496, 124 | 69, 31, 0% | |
| data pieces | 41 | 84 | station 1,200, 45; relay 651, 341 | 15, 82, 3% | Spans of 2 MiB, read out of order from interleaved files. Three commits a second. |
| parity | 16.5 | 84 | 4,435, 75 | 15, 81, 4% | One seek for each block of 256 KiB. |
| four relays | 22 | 84 | 3,360, 54 | 13, 87, 0% | The same, with 288 MiB of RSS. |
| to the base | 13.6 | 50 | 3,113, 248 | base 17, 82, 0% | It writes and reads every byte twice. |

The limit of 84 is a plain read less the spool's own parity. So the machines were busy, with work that they need not do then, or at all.

An earlier survey on 62 machines showed the same at the base: 240 relays unloaded recoded JPEGs in 197, 231 and 238 s (half, 90%, last)
against a limit of 105, with 57% of its eight cores computing, because it had four coders. Its trial patches gave these leads, and two dead ends:

| trial | result |
| --- | --- |
| longer spans and rarer commits | data pieces 39 to 47 MB/s |
| store a chunk while the link has nothing to send | link use 82%, but the ratio stays at 1.16 to 1.19 for good |
| `GOMAXPROCS=8` on one core | a backlog leaves at 162 instead of 71 MB/s during an acceptance |
| the parity cache, filled while idle | 18 instead of 16.5 MB/s, after 71 s of background work |
| `GOAMD64=v3`; profile-guided optimization | no gain in the JPEG codec |

## Afterwards

[The manual](../docs/measurements.md#contacts) has the figures of an idle VM, in alternation with 0.4.0 and on a seed that no tuning used.
These are its shares.

| phase | s or MB/s | limit | computing, disk, waiting | what stands in the way |
| --- | --- | --- | --- | --- |
| accept | 1.6 s | 0.7 | 100, 0, 0% | The half second of compression that a burst may use, and the search for compressible chunks. |
| both hops at 400 Mbit/s | 16.7 and 17.3 s | 15.9 each, with the fast methods | the link is full | The link takes a quarter of the compressible bytes before their improvement. |
| a burst on one core | 98% of the link | 100 | station 81, 1, 18% | |
| recoded JPEGs at the base, eight cores | 7.76 cores | 8 | 100, 0, 0% | The codec: 115 CPU s for a GB. |
| data pieces, hard disks | 60 MB/s | 84 | disk 95% busy | 6.5 seeks for each file. |
| parity, hard disks | 54 MB/s | 84 | disk 84% busy | The next request arrives too late to overlap. |
| one contact, four cores | 8.7 Gbit/s | 12 to 22, bare TCP | 95, 1, 3% | Both ends compute all the time on under two cores, so something is still serial. |
