# CPU time of the pipeline

**Problem.** The pipeline used 9.2 CPU s/GB for mixed files against a roofline of 4.0, and a flat profile left 3.8 of them
[unexplained](pipeline-speed.md#misses). All figures are from idle 32-core EPYC VMs. One setting varies by about 0.3 s/GB
between runs, and by more between VMs, so only rows of one table compare.

## Where it went

The flat profile had hundreds of small symbols. `bench/pipeline/profile.py` assigns each sample by its whole stack instead,
and accounts for 95% of the time that the kernel charged. Mixed files, in CPU s/GB, one run each; sampling adds about 0.7.

| | before | after | roofline |
| --- | --- | --- | --- |
| SHA-256 | 1.44 | 1.46 | 1.30 |
| BLAKE3 | 0.80 | 0.79 | 0.65 |
| AES-GCM | 1.20 | 0.92 | 0.58 |
| CRC-32C | 0.83 | 0.78 | 0.28 |
| TCP | 1.64 | 1.52 | 0.88 |
| disk and page cache | 1.18 | 0.53 | 0.33 |
| copies and the spool's XOR | 0.59 | 0.22 | |
| thread switches, Go's scheduler, interrupts | 1.29 | 0.93 | |
| allocation, collection, page faults | 0.35 | 0.26 | |
| signatures | 0.11 | 0.12 | |
| all other code | 0.53 | 0.41 | |
| total | 9.95 | 7.95 | 4.0 |

Nothing large was hidden. The collector, file deletion and the CLI, which I had suspected, are each about 0.2 or less.

## What each change gains

One file of 1 GB; median (range) of three interleaved runs.

| | wall s | CPU s |
| --- | --- | --- |
| before | 3.77 (3.58 to 3.82) | 8.94 (8.41 to 9.11) |
| the contact handles a block on the goroutine that reads or produces it (ed516ad) | 3.87 (3.86 to 3.90) | 7.45 (7.35 to 7.58) |
| and the relay sends from its read buffer, and reads ahead (a662678) | 4.13 (3.91 to 4.22) | 8.23 (7.81 to 8.95) |
| all changes, including [contiguous pieces](contiguous-pieces.md) | 3.17 (3.05 to 3.18) | 6.62 (6.47 to 6.96) |
| all, but the station seals single blocks instead of runs of 2 MiB | 3.13 (3.08 to 3.16) | 7.08 (6.93 to 7.24) |

- The relay's change shows no gain. The first hop, which it does not touch, was 10% worse in those runs too. In the profile
  it saves 0.20 of copying, and the checksum then pays 0.12 more for the cache misses. It stays because the read-ahead
  replaces the contact's queue, without which the link would wait for a slow disk.
- Computing a spool page's checksum and parity in one pass saves 0.07 (acceptance: 1.15 against 1.22, six runs).
- **The price:** a contact now receives on one core, at about 1 GB/s, and 0.6 GB/s for small files. Their first hop takes
  about 3.0 s for 2 GB instead of 2.4 s. Without vector instructions, 300 MB take 3.6 s instead of 3.3 s, for 8.9 CPU s
  instead of 10.1. Radio links are far slower, and there the CPU time counts.
- Eight relays at once, timed alternately before and after on two VMs, in MB/s: from the station 1,529 to 1,636 and 1,340 to
  1,544; to the base 1,303 to 1,532 and 1,232 to 1,190. The slowest `send` meanwhile rose from 110 to 136 ms to between 154 and
  196 ms; I did not find out why.

## What did not help

Each was a temporary edit, on one file of 1 GB; change of the median CPU s against unedited runs on the same VM.
Edits at the station and at the base shared runs, and each is judged by its own hop.

| edit | runs | CPU s | |
| --- | --- | --- | --- |
| the station verifies, seals, hashes and sends each block on one goroutine | 6 | +0.22 | first hop 1.71 s instead of 1.08 |
| the base hashes each block on the receiving goroutine | 6 | +0.15 | second hop 1.91 s instead of 1.21 |
| the station verifies each block just before it seals it | 12 | -0.05 | |
| runs of 512 KiB, 1 MiB or 4 MiB at the station | 6 | +0.44, +0.12, +0.03 | |
| runs of 1, 2 or 8 MiB at the base, instead of 4 | 6 | +0.50, +0.27, -0.23 | 8 MiB doubles the memory of every contact |
| decrypt in place, then copy | 3 | -0.1 | |
| `TCP_CORK` around a block and its frame; `SO_RCVLOWAT`; `poll` instead of Go's poller | 3 | 0.0 to +0.2 | |
| socket calls that bypass Go's scheduler | 6 | +0.10 | |
| `GOMAXPROCS=4` | 3 | -0.3 | within the range |
| timer slack of 1 ms, which slows Go's monitor thread | 3 | -0.3 | must be set before the process starts |
| 4 MiB receive buffer, and 2 MiB of unsent data instead of 256 KiB | 6 | -0.29 | an ack would wait 170 ms behind payload at 100 Mbit/s |
| CUBIC instead of BBR, which needs a timer to pace packets | 6 | -0.47 | [fails on lossy links](congestion-control.md) |
| the larger runs and buffers, late verification and bypassing calls together | 6 | -0.58 | 6.2, still 1.6 times that VM's roofline |

**The wrong guess** was the first two rows, the design that the earlier entry proposed. Keeping a block in one core's cache
makes that core the limit, and the time did not fall. The likely reason is that the peer then sleeps and wakes for every
block.

Small files pay 0.8 for signatures. Skipping the relay's verification, as a bound, saves 0.4 and 0.35 s/GB of the first hop.
I did not move it to the commit: the piece would be complete on disk before it is verified, and a rebuilt index trusts such
pieces. One signature over a Merkle tree of a request's pieces would add about 100 bytes to each; not built either.

## The miss

The target needs 5.0 to 5.2. The roofline runs each operation alone on one cached buffer, and its two TCP threads hardly
sleep. Of the remaining excess, about 1.2 is cache misses in the hashes, the cipher and the checksums, 0.6 is TCP with
pacing, and 0.9 is sleeping and waking. The roofline itself is 3.8 to 4.9 depending on the VM, mostly through loopback TCP
(0.26 to 0.73) and AES-GCM (0.67 to 0.93).
