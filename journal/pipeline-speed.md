# Speed of the whole pipeline

**Problem.** The commit [`baseline`](baseline.md) took 8.8 s and 13.6 CPU s/GB for 2 GB of mixed files. The targets were 6.7 s, half of
rsync's time, and 5.2 CPU s/GB. An earlier run on a busy machine, with courier twice as slow as rsync, did not repeat on
an idle one. All figures are from `bench/pipeline/run.sh` on idle 32-core EPYC VMs unless stated.

## What each change gains

Each row is the finished code with one change undone. 1 GB (`tiny`: 50 MB); median (range) of three interleaved runs.

| files | undone | wall s | CPU s |
| --- | --- | --- | --- |
| mixed | nothing | 3.10 (2.52 to 3.19) | 9.5 |
| | [blocks beside TLS](payload-beside-tls.md) | 4.29 (3.83 to 4.44) | 13.6 |
| | huge pages | 4.13 (3.58 to 4.22) | 9.7 |
| | relay writes of 4 MiB, from 1 MiB | 3.12 (2.93 to 3.63) | 9.2 |
| small | nothing | 3.20 (3.18 to 3.44) | 12.8 |
| | reading several requests at once | 4.14 (4.03 to 4.32) | 12.5 |
| | at most 10 commits a second | 3.90 (3.90 to 3.96) | 13.2 |
| | direct reads of adjacent pieces (undone: page cache) | 3.52 (3.44 to 3.81) | 13.5 |
| | one read for a small file at the station | 3.26 (3.24 to 3.57) | 12.7 |
| tiny | nothing | 2.39 (2.39 to 2.56) | 10.0 |
| | Ed25519 and HPKE of manifests off the event loop | 3.50 (3.43 to 3.95) | 9.8 |
| | reading several requests at once | 2.48 (2.36 to 2.66) | 10.1 |

The single read at the station (e24ea1a) gained nothing and is removed. The 4 MiB writes are within the noise of the
total; they stay for the first hop's 1.27 s against 1.40 s, whose ranges also overlap. Starting writeback while the base
hashes showed no gain for data pieces (4.39 s against 4.30 s for the second hop of one 2 GB file, one run each).

## Huge pages

I suspected copies and the event loop, and not this. `fio` showed that the disk wrote only 1.1 to 1.5 GB/s at any queue
depth, about what a hop already used. A request holds 254 segments, and each 4 KiB page of a buffer is pinned and
mapped alone. Direct I/O of 512 MiB on a 2-core VM, two runs, in ms:

| request | write | write, huge pages | read | read, huge pages |
| --- | --- | --- | --- | --- |
| 256 KiB | 687, 639 | 527, 440 | 669, 645 | 370, 417 |
| 1 MiB | 511, 411 | 230, 255 | 482, 470 | 238, 235 |
| 4 MiB | 460, 452 | 173, 154 | 478, 420 | 166, 239 |

One `madvise` per new buffer does it, and peak RSS rose from 75 to 79 MiB. A kernel with huge pages always on, or
without them, gains nothing. The roofline uses the same buffers, and went from 4.4 to 4.0 CPU s/GB.

## Parity only

Parity cost three more disk passes: the station wrote its parity cache and read it back, and the base synced parity
that it deleted a moment later. The station now leaves parity that it computes during a contact in the page cache. The
base skips that fsync for a verified file, unless its delivery has failed before; such parity is neither journaled nor
reported. It also starts the writeback of decoded stripes. Seconds for 2 GB, one run each:

| files | first hop (station's change) | second hop (both of the base's changes) | station reads per byte sent |
| --- | --- | --- | --- |
| mixed | 3.74 to 2.56 | 3.66 to 3.02 | 1.86 to 1.00 |
| small | 2.60 to 2.70 | 4.81 to 2.68 | 1.01 |
| large | 4.30 to 2.27 (on another VM) | 9.54 to 5.57 | 2.00 to 1.00 |

I first limited the station's change to groups of 1 GiB. That left `large` at 69% of the data throughput, and the
kernel already writes out what does not fit.

## Trade-offs

Measured like the first table, on mixed files. Each alternative is an edit of one or two lines.

| design | edit | wall s | CPU s | peak RSS, MiB |
| --- | --- | --- | --- | --- |
| chosen: direct I/O at station and relay, page cache at the base; 256 KiB blocks | | 3.10 (2.52 to 3.19) | 9.5 | 79 |
| page cache everywhere | no `reopenDirect` | 2.37 (2.29 to 2.50) | 10.4 | 78 |
| direct I/O everywhere | bulk I/O in `staged_file.go` | 3.77 (3.51 to 3.95) | 10.4 | 79 |
| 64 KiB blocks | `DefaultBlockBytes` | 3.63 (3.48 to 3.84) | 11.9 | 78 |
| 512 KiB blocks | | 2.58 (2.51 to 3.07) | 8.8 | 123 |
| 1 MiB blocks | | 2.77 (2.57 to 2.94) | 8.6 | 181 |
| base writes on the event loop | no `writes.Go` | 2.92 (2.79 to 3.29); `small` 3.54 against 3.20 | 8.8 | 79 |
| parity, k = 8 | `DefaultK` | 3.16 (3.15 to 3.32) | 10.7 | 171 |
| parity, k = 16 (chosen) | | 3.31 (3.26 to 3.51) | 11.3 | 199 |
| parity, k = 32 | | 3.95 (3.83 to 4.09) | 12.8 | 221 |

- **The page cache wins this benchmark, and I did not choose it.** Each hop follows the last at once, so it reads
  nothing from disk; in the field a piece is read hours later by a computer with little memory. It also uses more CPU.
- **Larger blocks** save 8% of the CPU time, but every stripe buffer grows with them. With 2 GB, 1 MiB blocks reached
  229 MiB without any parity, and parity already takes 200 MiB.
- **k = 32** exceeds the 16 rows of a parity pass, so the station reads each file twice. k = 8 gains 5% and would halve
  the scheduler's resolution.

## Misses

[pipeline-cpu.md](pipeline-cpu.md) and [contiguous-pieces.md](contiguous-pieces.md) continue from the first two.

**CPU: 9.2 s/GB against a roofline of 4.0.** `perf record` of a run that used 9.5, in CPU s/GB:

| | pipeline | roofline |
| --- | --- | --- |
| SHA-256 | 1.30 | 1.29 |
| AES-GCM | 0.93 | 0.58 |
| CRC-32C | 0.67 | 0.28 |
| BLAKE3 | 0.55 | 0.65 |
| copies in the kernel | 0.95 | 1.21, with all other I/O work |
| copies in user space | 0.44 | 0 |
| task switches and spin unlocks in the kernel | 0.78 | 0 |
| no symbol above 0.1, or not sampled | 3.8 | 0 |

CRC-32C and decryption are the first to touch a block after the disk or another core, so they pay for its cache misses.
Blocks of 1 MiB cut the hand-offs between goroutines by four and save only 0.9, so I did not batch them. Three guesses
found little: `GOMAXPROCS=4` (22.0 CPU s against 23.3, one run), `GOGC=400` (29.3 against 29.6, one run) and CUBIC for
BBR's pacing timers (8.9 against 9.5). I have not explained the last row. Running each block from disk to socket on one
core is the design to try next.

**One large file: 1.6x rsync.** Two serial passes of SHA-256 are 2.6 of its 7.7 s. Sending stripe by stripe would hide
the base's, but a cut would leave k prefixes and no piece, so I did not build it.

**The first run on a new VM** took 9 to 20 s instead of 6, mostly in the base's page cache; see
[payload-writes.md](payload-writes.md) for the likely cause.

**The base on tmpfs** stops scaling at 4 relays and 2.3 GB/s. That is above the disk, and I did not profile it.
