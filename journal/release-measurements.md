# Measurements of earlier releases

These are the full tables behind release 0.1.0: each target, the comparison with [the baseline commit](baseline.md),
and the commit of each run. [Release 0.2.0](#release-020) follows at the end. [The manual](../docs/measurements.md) has the current figures.

## Performance of the data path

Unless a linked page says otherwise, the machine is an otherwise idle 32-core AMD EPYC VM with 128 GiB of memory,
Linux 6.18, one virtual disk with ext4 (no journal), and Go 1.26. Its host is shared. Figures are the median (range)
of three runs.

### Targets

| | target | measured | |
| --- | --- | --- | --- |
| [pipeline](#pipeline) against rsync | 2x faster | `mixed` 2.2x, `small` 2.5x, `large` 2.0x (1.85x to 2.07x by run) | met; `large` only by the medians |
| against NNCP | 6x faster | 8.1x, 11x, 7.0x | met |
| `tiny` files | no slower than either | 12x and 29x faster | met |
| [CPU per GB](#cpu) | 1.3x the roofline | 1.7x, 2.5x, 1.7x | **missed** |
| parity only | 70% of the throughput | 76%, 87%, 75% | met |
| station reads, parity only | 2 bytes per byte sent | 1.0; 2.0 if the parity does not stay in the page cache | met |
| goodput at 100 Mbit/s and 1 Gbit/s | 97% of a bare TCP stream | 97.1 to 97.5%; 97.2 to 97.7% of 16 streams, with the package's socket limits | met |
| goodput with 1% loss | 85% of the lossless stream | 96 to 97% | met |
| payload lost by a cut | 1 s of link time | 0.06 to 0.17 s; 0.07 to 0.36 s if the relay is also killed | met |
| first block, 640,000 pieces or 300,000 files | 1 s | 0.16 to 0.71 s | met |
| [8 relays at once](#several-relays-at-once) | scales until the disk is the limit | 1.0 to 1.8 GB/s on disk; 3.0 to 3.4 GB/s on tmpfs | met |
| beside a slow, a frozen and a killed relay | no delay | 98 and 103% of that throughput | met |
| `send` of 1 MB meanwhile | p99 of 250 ms | the slowest of 228 took 245 ms | met |
| relay with 640,000 pieces | 256 MiB RSS; serving 2 s after SIGKILL | 86 to 215 MiB; 0.4 to 1.4 s | met |
| the same relay, idle | no writes, 1% CPU | no writes, 0.17% | met |
| bytes written per byte stored | 1.2 | 1.00; 1.04 for pieces of 4 to 64 KiB, which leave 11% of the quota unused | met |
| `status` and `files PATTERN`, 3.65 million files | 100 ms and 1 s | 21 ms and 0.83 s (0.74 to 1.09) on 2 busy cores | met by the median |
| ten times those sizes | grows no faster than the work | start of the base 9.8x and of the station 9.1x; their RSS 9.4x and 7.9x | met |

### Pipeline

The benchmark runs acceptance, station to relay, and relay to base with delivery, one after another over loopback,
and verifies the output. Exactly k pieces cross each hop. Fsync, hashing and encryption are on. rsync 3.5.0 uses
fsync but no encryption or SHA-256. NNCP 8.8.2 encrypts.

```sh
sudo apt-get install nncp rsync time iproute2 procps
CGO_ENABLED=0 go build -o courier ./cmd/courier
SEED=173 COURIER=$PWD/courier bench/pipeline/run.sh mixed 2000   # also: small 2000, large 2000, tiny 20
```

Wall seconds. The baseline commit ran alternately with the current version.

| files | courier | parity only | `baseline` | rsync | NNCP |
| --- | --- | --- | --- | --- | --- |
| `mixed`: 2 GB, log-normal sizes | 5.7 (5.1 to 6.4) | 7.5 (6.5 to 8.1) | 8.4 (7.4 to 9.6) | 12.7 (11.5 to 14.5) | 46 (44 to 49) |
| `small`: 2 GB of 1 to 2 MB | 7.3 (7.3 to 7.9) | 8.3 (8.3 to 9.2) | 8.1 (7.7 to 8.8) | 17.9 (14.9 to 21.5) | 77 (75 to 87) |
| `large`: one of 2 GB | 6.6 (6.5 to 7.2) | 8.8 (8.3 to 9.6) | 9.7 (8.6 to 10.9) | 13.4 (12.9 to 13.5) | 46 (41 to 47) |
| `tiny`: 20 MB of up to 20 kB | 1.4 (1.2 to 1.5) | | 1.5 (1.3 to 1.7) | 16.1 (16.0 to 16.4) | 40 (38 to 43) |

An untimed run came first. On a VM that has just started, the first use of the page cache is slow, and parity only takes
about twice as long.

A contact receives on one core, which limits a hop to about 0.9 GB/s, and to 0.6 GB/s for small files. Accepting a single
large file is limited by its SHA-256 on one core, 1.4 s. The base hashes a file while it arrives if one offer brings all
its data pieces. Otherwise it reads the pieces back, and decodes and hashes them on several cores.

### CPU

CPU seconds per GB of all processes, in the same runs:

| files | courier | parity only | `baseline` | rsync | NNCP |
| --- | --- | --- | --- | --- | --- |
| `mixed` | 6.7 (6.4 to 7.0) | 10.6 | 12.4 | 5.7 | 41 |
| `small` | 10.0 (9.6 to 10.7) | 14.1 | 16.0 | 8.2 | 63 |
| `large` | 6.6 (6.0 to 7.0) | 9.4 | 11.8 | 6.8 | 43 |
| roofline | 4.0 (3.6 to 4.4) | 4.8 | | | |

`go run ./bench/roofline` measures each operation that a delivered byte undergoes, and sums them:

| operation | CPU s/GB | times per byte |
| --- | --- | --- |
| SHA-256 | 0.65 | 2 |
| loopback TCP, both ends | 0.45 | 2 |
| BLAKE3 | 0.29 | 2 |
| AES-GCM encryption and decryption | 0.60 | 1 |
| CRC-32C | 0.04 | 6 |
| cached read | 0.16 | 1 |
| direct read or write | 0.03 | 6; 7 for parity |
| encoding or decoding, k = 16 | 0.38 | 2 for parity |

The roofline keeps its data in the processor's cache and has no cost per file. The command also prints work that it omits
although the formats require it. With that added, the pipeline uses 1.6, 1.8 and 1.6 times the sum.

| not in the roofline | CPU s/GB |
| --- | --- |
| cache misses after two direct reads | 0.20 |
| `small` only: signatures and sealed manifests | 0.51 |
| `small` only: creating, fsyncing and renaming each file at the base | 0.73; 0.28 on two other VMs |

The rest of the excess is further cache misses, TCP with BBR's pacing, and threads that sleep and wake.
`bench/pipeline/profile.py mixed 2000` attributes the CPU time to subsystems and stages; the
[journal](pipeline-cpu.md) has its results.

### Several relays at once

Each relay moves 500 MB. All nodes share one disk. The three faulty relays are behind links of 1 MB/s; once payload
flows, one is frozen and one is killed.

```sh
go test ./test -run '^$' -bench Relays -benchtime 1x   # with TMPDIR=/dev/shm for tmpfs
```

| relays | from the station, total MB/s | slowest `send` of 1 MB | to the base, total MB/s |
| --- | --- | --- | --- |
| 1 | 791 (709 to 808) | 35 ms of 81 calls | 686 (600 to 829) |
| 8 | 1,248 (1,224 to 1,268) | 245 ms of 77 calls | 1,118 (1,049 to 1,177) |
| 8, and 3 faulty | 1,219 (1,059 to 1,276) | 223 ms of 82 calls | 1,157 (995 to 1,186) |
| 8, on another VM | 1,544 (1,468 to 1,763) | 196 ms of 69 calls | 1,190 (1,183 to 1,434) |
| 1 and 8 on its tmpfs, one run | 921; 3,046 | 70 ms | 964; 3,392 |

The station's figure ends when every relay has received its bytes, and the base's when every file is delivered. At the
base each relay brings different files, so the figures exclude waiting for a piece that a slow relay has reserved.

### Without AES and vector instructions

This build stands in for a small ARM board. It has no assembly code for hashes, ciphers or the erasure code, and the
station selects ChaCha20-Poly1305. A real board has slower cores and has not been measured.

```sh
CGO_ENABLED=0 go build -tags purego,noasm -o courier ./cmd/courier
SEED=173 GOMAXPROCS=4 GODEBUG=cpu.all=off BLAKE3_PUREGO=1 COURIER=$PWD/courier \
    bench/pipeline/run.sh mixed 300 courier parity
```

| | wall seconds for 300 MB | station to relay | relay to base | CPU s/GB |
| --- | --- | --- | --- | --- |
| courier | 4.3 (4.2 to 4.3) | 242 MB/s | 159 MB/s | 32 |
| parity only | 6.1 (6.0 to 6.4) | 122 MB/s | 117 MB/s | 64 |
| `baseline` | 5.0 (4.7 to 5.4) | 205 MB/s | 126 MB/s | 49 |

## Goodput of a contact

One 2-minute window between a station and a relay with the default configuration, at a 30 ms round trip. Goodput is the
payload that the relay still has after the cut, SIGKILL and a restart. Files are 1 to 256 MB. Measured on an otherwise idle
32-core AMD EPYC VM with Linux 6.18 and a shared host, three runs each. The gigabit runs used tmpfs and the package's
[kernel settings](#kernel-requirements).

| link | Mbit/s from link up | Mbit/s from the connection opening, by run | bare CUBIC without loss, best run | ratio |
| --- | --- | --- | --- | --- |
| 100 Mbit/s | 92.4 to 93.0 | 92.8, 93.2, 93.2 | 95.6 | 97.1 to 97.5% |
| 100 Mbit/s, 1% loss | 91.1 to 92.0 | 91.3, 92.2, 92.3 | 95.6 | 96 to 97% |
| 100 Mbit/s, 5% loss | 82.2 to 87.9 | 82.5, 88.2, 88.0 | 95.6 | 86 to 92% |
| 1 Gbit/s | 926 to 928 | 933, 928, 931 | 955 over 16 streams | 97.2 to 97.7% |

One bare stream reaches 692 Mbit/s of the gigabit link, because of Linux's default send buffer. Most of courier's gap is BBR,
which nearly pauses for 200 ms in every 10 s to measure the round trip.

| | measured |
| --- | --- |
| link up to contact, by discovery | 0.2 to 0.8 s |
| contact to the first complete block | 0.2 to 0.55 s |
| payload sent but not kept after a cut | 0.06 to 0.17 s of link time |
| the same, if the relay is killed at the cut | 0.10 to 0.36 s |
| the same, inside a file of 4 GB at 100 Mbit/s | 0.07 to 0.32 s |

A receiver commits every 300 ms, also inside a piece. A disk with a slower fsync loses more, and so does a slow link, because
only whole blocks of 256 KiB are kept: 0.85 s in one run at 5 Mbit/s.

```sh
sudo sysctl -p packaging/sysctl.conf
sudo bench/goodput/table.sh 100          # courier and bare TCP at 100 Mbit/s, three seeds
sudo bench/goodput/table.sh 1000
sudo bench/goodput/table.sh transports   # CUBIC, BBR and parallel connections
```

### Kernel requirements

| setting | without it | without the Debian package |
| --- | --- | --- |
| the module `tcp_bbr` | about 4 Mbit/s at 1% loss, and a warning in the log | use the systemd unit, or run `modprobe tcp_bbr` |
| `net.core.wmem_max` of 16 MiB | at 1 Gbit/s and 30 ms, 850 to 925 Mbit/s with 4 MiB, and about 690 with less | copy [sysctl.conf](../packaging/sysctl.conf) to `/etc/sysctl.d/` |
| `net.ipv4.tcp_rmem` up to 32 MiB | on that link, 2% less with Debian's 6 MiB | the same file |

The package applies all three. The daemon needs no privilege, and selects BBR and the send buffer for its own sockets only.
If you have set `net.ipv4.tcp_allowed_congestion_control`, it must list `bbr`. macOS has no BBR.

## Scale

These runs use real `courier` processes with the default policy. Each figure is from one run, on a 32-core AMD EPYC VM with
64 GiB that other jobs kept at a load average of 20 to 330. That lengthens wall times, CPU times and delays. Latencies in hours are in
scenario time, which waits for a slow host. Nodes were on tmpfs unless ext4 is stated.

### Full count

```sh
GOMAXPROCS=4 bench/scale/full_count.sh ./courier govan /dev/shm/govan results/govan --offered-days 7 --scale 0.001
bench/scale/report.py results/*
```

Each run has 60 relays and 10,000 files a day (commit 538b00e, seed 1). Pairs are emulated / simulated.

| | `govan` | `dropout` | `acklag` | `funnel` | `govan` at `baseline` |
| --- | --- | --- | --- | --- | --- |
| offered days, scale | 7, 0.001 | 9, 0.001 | 7, 0.0005 | 7, 0.0005 | 7, 0.001 |
| files delivered and verified | all 70,000 | all 90,000 | all 70,000 | all 70,000 | all 70,000 |
| violations | 0 | 0 | 0 | 0 | 0 |
| peak pieces in flight | 1,002,024 | 950,063 | 4,258,742 | 2,160,545 | 1,293,052 |
| `byte_p50` h | 13.2 / 13.3 | 12.9 / 13.0 | 21.3 / 20.8 | 32.6 / 32.9 | 13.1 / 13.1 |
| `byte_p99` h | 26.8 / 26.9 | 26.4 / 26.8 | 90.4 / 92.4 | 64.2 / 66.4 | 57.0 / 47.2 |
| link GB | 21.8 / 21.8 | 27.0 / 26.6 | 20.9 / 21.0 | 17.8 / 17.7 | 40.1 / 39.6 |
| control GB | 1.4 / 1.1 | 1.7 / 1.3 | 2.7 / 2.1 | 2.0 / 1.7 | 4.3 / 1.9 |
| first block s: p50, p99 | 0.08, 0.46 | 0.07, 0.36 | 0.07, 0.83 | 0.11, 0.72 | |
| peak RSS MiB: station, relay, base | 121, 106, 68 | 121, 100, 69 | 243, 176, 58 | 166, 124, 70 | 120, 89, 75 |
| the whole run: wall s, CPU s | 897, 1,990 | 1,014, 2,500 | 1,193, 3,260 | 931, 2,640 | 1,547 wall |
| its peak GiB: files, anonymous memory | 3.6, 1.6 | 3.4, 1.6 | 9.2, 2.8 | 4.7, 2.4 | |

- Emulated latency and link bytes are within 3.4% of the simulated ones. At `baseline`, which has the `first` policy,
  `byte_p99` is 21% higher: that daemon sends more control bytes than its simulator charges.
- Other runs differed more: 7.2% in `byte_p50` for the four days of `govan` below, and 9.0% in `byte_p99` for an
  [earlier `acklag` run](commit-size.md#what-it-broke).
- Control bytes do not shrink with the scale, so these latencies are not those of a deployment; see routing.
  **This week of `acklag` is also slow at full size**, with a simulated `byte_p99` of 80 h
  ([journal](emulator-time.md#a-slower-week-of-acklag)).
- The first block is timed from the end of the TLS handshake, on contacts from the station or to the base. The receiver
  logs it as `first_block_ms`.

### Full size

```sh
courier scenario generate govan govan
bench/scale/make_full_day.py govan day
GOMAXPROCS=8 courier emulate day --output-directory run --cooldown 30s --json
```

One day of `govan`, 400 GB in 10,000 files of 1 MB to 3.7 GB, passes through quotas of 5 GB in 579 contacts. Eleven relays
are destroyed just after loading. Every file was delivered and verified with no violation, in **52 minutes** (commit
03be3ea, ext4). The station sent 12.4 GB again.

| | RSS MiB: start, peak, end | descriptors: start, peak, end | disk kB: start, end | CPU s | written per delivered byte |
| --- | --- | --- | --- | --- | --- |
| station | 19, 207, 39 | 14, 27, 14 | 12, 2,871 | 1,604 | 1.13 |
| relays | 18, 91, 26 | 14, 26, 13 | 8, 283 | 1,038 | 1.03 |
| base | 18, 183, 35 | 15, 30, 15 | 12, 2,454 | 982 | 1.07 |

No payload remains; the final disk use is file history, gossip and journals. **Memory ends 8 to 20 MiB above its start.**
Little of that depends on the data: with `--scale 0.005` (commit 538b00e), the same files end at 35, 24 and 27 MiB, and the live heaps
of station and base at 2 and 1 MB.

The shared disk bounds the wall time. Each byte is written and read at least three times, 2.7 TB in all at 1.1 GB/s, which kept
the disk busy for 40 of the 52 minutes. With less other load, the first 14 GB moved at 237 MB/s instead of 128.

### Ten times the fleet

```sh
GOMAXPROCS=4 bench/scale/full_count.sh ./courier tenfold-shared /dev/shm/tenfold results/tenfold --offered-days 4 --scale 0.0005
```

Ten stations and 600 relays, a fifth of which serve two stations, beside `govan` with the same options (commit 1a5f658). A relay's
memory and its control bytes per contact should stay within 2 times; the ratios are **1.00 and 1.01**.

| | `govan` | `tenfold-shared` |
| --- | --- | --- |
| processes | 68 | 637 |
| files delivered and verified, violations | all 40,000, 0 | all 399,999, 0 |
| peak pieces in flight | 754,862 | 7,122,322 |
| `byte_p50` h, emulated / simulated | 16.1 / 15.0 | 15.4 / 15.1 |
| `byte_p99` h, emulated / simulated | 28.2 / 27.4 | 32.0 / 31.0 |
| peak RSS MiB: station, relay, base | 102, 109, 54 | 113, 109, 138 |
| largest relay on days 1 to 4, RSS MiB | 109, 77, 81, 67 | 103, 94, 91, 109 |
| median relay on days 1 to 4, RSS MiB | 48, 52, 54, 48 | 53, 55, 54, 55 |
| control kB per contact | 616 | 620 |
| the same on days 1 to 4 | 797, 790, 758, 503 | 760, 752, 696, 679 |
| first block s: p50, p99 | 0.19, 0.93 | 0.14, 1.56 |

The larger run needs 18,500 CPU seconds, 17 GiB for files and 14 GiB of memory. One part of a relay's state does grow with the fleet:
it keeps stale profiles of unrelated relays ([journal](tenfold-fleet.md)).

### 4 TB a day at one base

```sh
GOMAXPROCS=4 go run ./bench/scale/baseload -courier ./courier -output-directory run
GOMAXPROCS=8 go run ./bench/scale/baseload -courier ./courier -output-directory /dev/shm/run -terabytes-per-day 10 -duration 10m -interval 2m
```

Ten stations accept files of 1 MB to 1.7 GB in real time. Each has a relay with a round trip of 40 s, and five relays are at the base
at once, for 9 s at 1 Gbit/s each. The base also holds generated gossip of another 10 stations and 600 relays, about twice that of
`tenfold-shared`. Every file was delivered and verified. Lists are consecutive fifths of a run, which starts empty.

| | 4 TB a day, ext4 (02936c1) | 10 TB a day, tmpfs (538b00e) |
| --- | --- | --- |
| offered | 46.3 MB/s and 1.16 files/s for 20 min | 116 MB/s and 2.9 files/s for 10 min |
| accepted MB/s | 52, 47, 37, 55, 41 | 115, 124, 86, 137, 117 |
| delivered MB/s | 47, 46, 36, 53, 44 | 80, 111, 102, 98, 142 |
| backlog GB | 1.2, 1.5, 1.6, 2.1, 1.2 | 4.2, 5.8, 3.8, 8.5, 5.5 |
| `byte_p50`, `byte_p99` s | 38, 93 | 44, 132 |
| fastest 9 s at the base | 295 MB/s | 454 MB/s |
| base CPU | 3.3 s/GB, **0.15 cores** | 4.1 s/GB, 0.48 cores |
| base RSS MiB: start, peak | 74, 223 | 74, 265 |

The base's own limit was not reached. An [earlier run at 10 TB a day](tenfold-fleet.md#4-tb-a-day) with less CPU ended with a backlog of 9.6 GB.

### Full backlog

```sh
TMPDIR=/dev/shm go test ./bench/scale -bench Relay -timeout 0
go test ./bench/scale -bench Station -timeout 0
```

Pieces have 64 bytes, so that millions fit. The first block is timed from dialing an empty peer, just after a restart.
The cases ran together on an otherwise idle VM at commit fb005c9. The relay's last column is from 168638d, on the busy VM.

| relay with | target | 640,000 pieces of 40,000 files | 640,000 pieces of 320,000 files | 6,400,000 pieces of 400,000 files |
| --- | --- | --- | --- | --- |
| first block to a relay, to the base | 1 s | 0.16, 0.16 s | 0.71, 0.56 s | 0.98, 0.87 s |
| peak RSS receiving, sending | 256 MiB | 86, 66 MiB | 207, 215 MiB | 295, 308 MiB |
| serving after SIGKILL | 2 s | 0.37 s | 1.4 s | 3.9 s |
| idle: CPU, writes | 1%, none | 0.17%, none | 0.17%, none | 0.20%, none |

| station with | 300,000 files, three runs | 3,000,000 files |
| --- | --- | --- |
| first block; target 1 s | 0.33 to 0.35 s | 1.07 s |
| peak RSS | 259 to 274 MiB | 2,070 MiB |
| serving after SIGKILL | 0.98 to 0.99 s | 8.9 s |

A station needs about 0.9 kB of memory for each undelivered file. A start from a cold disk takes longer than from the page cache.

A relay writes 1.00 bytes per stored byte on the reference files, reclamation included; the target is 1.2. A full store of 4 to
64 KiB pieces that are acked in random order writes 1.04
(`go test ./internal/relay/store -run '^$' -bench Churn`), and leaves 11% of its quota unused to do so.

## The base

Measured on a 32-core AMD EPYC VM with ext4, whose disk writes 1.5 GB/s. Median and range of three runs.

`go test -run '^$' -bench Delivery -benchtime 1x ./internal/base/store` times encrypted blocks in memory to verified,
fsynced files, without a network.

| Files | Seconds | From parity only |
| --- | --- | --- |
| 10,000 of 10 kB | 1.86 (1.74 to 1.99) | |
| 666 of 1.5 MB | 1.32 (1.13 to 1.33) | |
| 25 of 40 MB | 0.72 (0.72 to 0.72) | 0.96 (0.79 to 1.01) |
| 1 of 1 GB | 0.84 (0.81 to 0.90) | 1.30 (1.30 to 1.45) |

A local `rsync -rt --fsync` of 10,040 files averaging 10 kB takes 11.5 s (10.9 to 15.8).

`go test ./test -run '^$' -bench History -benchtime 1x` times whole commands with the history in the page cache.
Other benchmarks ran at the same time. The second column adds `-history-days 3650` and is a single run.

| | 3.65 million files, 2 cores | 36.5 million files, 32 cores |
| --- | --- | --- |
| `status` | 21 ms (16 to 30) | 13 ms |
| `files '*.2027.005'`, 10,000 matches | 0.83 s (0.74 to 1.09) | 1.07 s |
| start after SIGKILL | 1.65 s (1.64 to 1.65) | 12.6 s |
| RSS | 134 MiB | 1,126 MiB |

On 32 idle cores the two starts take 1.05 s (0.96 to 1.17) and 10.3 s (10.0 to 10.9). With 25 versions of each path, 3.65 million
files take 2.7 s. A start reads a summary of the history; after a repair or a restore it may read all of it,
which takes about four times as long.

## Response times

At a station with 300,000 pending files, on a busy 32-core VM with the store on tmpfs
(`bench/status_latency.sh ./courier`). Times include starting the client.

| Request | Time |
| --- | --- |
| `courier status` | 13 to 21 ms |
| `courier files PATTERN` | 0.19 to 0.23 s |
| `/metrics` | 17 to 21 ms |
| `/` | 1.1 s, then about 20 ms while its file summary is cached |

With more than 2,000 files, the page reuses its file summary for 30 times as long as it took to compute.

## The relay's store

The store alone, without gossip or network, on a 32-core AMD EPYC VM with ext4. Ranges cover three runs.

```sh
go test ./internal/relay/store -run '^$' -benchtime 1x -bench 'Restart/^640000x1$'
```

| `-bench` | case | result |
| --- | --- | --- |
| `Restart/^40000x16$` | 640,000 pieces, 16 a file; start after SIGKILL, cold cache | 0.21 to 0.30 s, 43 MiB peak RSS |
| `Restart/^640000x1$` | 640,000 pieces, 1 a file | 1.2 to 1.5 s, 128 MiB |
| `Restart/^400000x16$` | 6.4 million pieces, 16 a file; busy machine | 2.4 to 3.0 s, 292 MiB |
| `Restart/^6400000x1$` | 6.4 million pieces, 1 a file; busy machine | 18.5 to 19.4 s, 1,144 MiB |
| `Churn/256` | full store, random acks, pieces of 256 KiB to 4 MiB; one run | 1.001 bytes written per byte stored; pieces fill 99.8% of the quota |
| `Churn/^4KiB` | the same with pieces of 4 to 64 KiB; one run | 1.04; 89% |
| `Maintenance` | idle scrub | 0 bytes written, 0.20 to 0.25% of a core |
| `Maintenance` | rebuild from 2 GiB of packs | 2.4 to 2.6 s |

## Release 0.2.0

These figures were in the manual of release 0.2.0 (commit f3a2700), and "current" means that release. The machine is the same kind of
32-core VM, and a figure is the median (range) of three trials unless it says otherwise.

### Routing

Latency is the simulated `byte_p99` of the default policy on equal, uncompressed bytes. "Bound" is `protocol-bound`. No seed
in this section was used to develop the scheduler.

#### Random fleets

These fleets are seeds 1001 to 1100 of `random_fleet.py`, the script from which the `random` family derives. The
[scorecard](../docs/evaluation.md#the-scorecard) omits those whose bound exceeds 72 hours. Only the first 40 seeds have tuned baselines.
Figures are geometric means, with the 90th percentile in parentheses.

```sh
courier scorecard fleets/* --references cgr,classic --cache results
```

| Measure | 92 fleets | The first 38 | The same 38 with the scheduler of 0.1.0 |
| --- | --- | --- | --- |
| against the bound | 1.40 (2.08) | 1.45 (2.20) | 1.88 (3.68) |
| against the best of six baselines, tuned for each fleet | | 0.74 (0.99) | 0.96 (1.44) |
| fleets over 1.05 times that baseline | | 1 | 13 |
| against `cgr`, which knows the true contact plan | | 1.24 | 1.61 |
| link bytes per delivered byte | 6.7 | 6.8 | 8.3 |
| fleets with a growing backlog | 1 | 0 | 4 |
| hours: `byte_p99`, `byte_p99.9`, urgent `byte_p99` | 45, 56, 23 | 46, 57, 22 | 59, 75, 21 |

Every file was delivered. The learned-timetable and RAPID baselines are stronger than those six, and were not run on these fleets.
On 15 fleets of the wider family (`random-wide --seeds 1001-1016 --merge-below 1GB`), latency is 1.43 (2.26) times the bound, with
7.0 link bytes per byte.

#### Presets

On the presets, for which the scheduler of 0.1.0 was tuned, today's is 10% slower and uses 8% fewer link bytes. The table has
medians of seeds 101 to 103, as release 0.1.0 generates them (`courier simulate PRESET --merge-below 1GB`).

| Preset | Bound in hours | Hours | Hours with 0.1.0 | Link bytes per byte | With 0.1.0 |
| --- | --- | --- | --- | --- | --- |
| `govan` | 17 | 31 | 27 | 5.7 | 7.0 |
| `dropout` | 18 | 33 | 29 | 5.5 | 6.6 |
| `acklag` | 30 | 70 | 58 | 9.2 | 9.2 |
| `funnel` | 44 | 63 | 57 | 10.4 | 12.2 |
| `weather` | 26 | 46 | 42 | 5.3 | 5.8 |
| `route-change` | 21 | 38 | 36 | 6.7 | 7.3 |
| `chain` | 91 | 152 | 152 | 15.1 | 15.4 |
| `small-disk` | 30 | 208 | 145 | 6.4 | 5.1 |
| `three` | 50 | 50 | 50 | 3.0 | 3.0 |
| `convoy` | 30 | 46 | 45 | 6.2 | 7.7 |
| `daylight` | 30 | 49 | 47 | 6.5 | 6.9 |
| `shared` | 17 | 32 | 28 | 6.1 | 7.4 |

#### Loss tolerance, priorities and coding

Each row is `courier scorecard --references none --merge-below 1GB` with one more option, on `govan` seeds 101 and 102. A
difference of 5% between rows is within the noise of two seeds.

| Option | Hours | Bytes protected before delivery | Of those that took over a day |
| --- | --- | --- | --- |
| `--loss-tolerance 0` | 31.1 | 99.7% | 100% |
| `--loss-tolerance 2`, the default | 29.9 | 69% | 94% |
| `--loss-tolerance 5` | 31.9 | 13% | 42% |
| `--min-piece-size 1TB`, so k = 1 | 31.6 | 69% | 98% |
| `--bulk-share 0.25` | 37.2: normal 27.5, bulk 43.4 | 64% | 72% |

Coding does not measurably shorten the latency. On four loaded random fleets with late acks, k = 1 takes 59.2 hours and k = 16
takes 58.5, at equal link bytes. Coding lets a file travel on relays that are too small for it, and makes a loss tolerance cheaper.
In the transcript `protection.txt`, nine carriers reach f = 5 with 3.75 times the file, where whole copies need 6.

### Pipeline

The benchmark accepts incompressible files, moves them to a relay and then to the base over loopback, and verifies the output.
Fsync, hashing and encryption are on. rsync 3.5.0 uses fsync but neither encryption nor SHA-256, and NNCP 8.8.2 encrypts.
"Parity only" makes the base decode every byte.

```sh
sudo apt-get install nncp rsync time iproute2 procps
SEED=173 COURIER=$PWD/courier bench/pipeline/run.sh mixed 2000   # also: small 2000, large 2000, tiny 20
```

On `mixed`, 2 GB of log-normal sizes with `SEED=811`, courier is 1.9 to 2.0 times as fast as rsync in the same trial. Most of
the difference from 0.1.0 is in the last hop, where the base now reads each file back from its disk.

| | Courier | Release 0.1.0 | rsync |
| --- | --- | --- | --- |
| wall seconds | 6.1 (5.7–6.3) | 5.4 (5.2–5.6) | 12.1 (10.7–12.2) |
| CPU seconds | 16.9 | 13.7 | 11.9 |

Other sizes were timed with the read-back, but before compression and the current scheduler. One file of 2 GB took 7.6 s against
rsync's 16.7, 2 GB of small files took 8.5 s, and `mixed` with parity only took 8.2 s.

While the base decodes a file of 4 GB and reads it back, the slowest ack of a small file took 0.13 to 0.22 s in five trials, and
0.96 s in one with a slow disk (`go test ./internal/base/store -run '^$' -bench AckBeside`).

### Whole fleets

These are single emulations with real processes on a busy VM. Every file was delivered and verified. All rows but the last scale
the file sizes down (the first four with `--scale 0.001`), so they test the number of files and the simulator's accuracy. A new
fleet knows no routes, so the first days are slower than a season.

```sh
bench/scale/full_count.sh ./courier govan /dev/shm/a results/a --offered-days 7 --scale 0.001
bench/scale/full_count.sh ./courier tenfold-shared /dev/shm/b results/b --offered-days 4 --scale 0.0005
bench/scale/make_full_day.py govan day && courier emulate day --output-directory run --cooldown 30s
```

| Fleet | Files | Peak RSS in MiB: station, relay, base | `byte_p99` in hours: emulated, simulated |
| --- | --- | --- | --- |
| `govan` seed 101, 7 days | 70,000 | 149, 94, 123 | 35.0, 34.5 |
| the same, 3 days | 30,000 | 145, 95, 99 | 38.5, 33.5 |
| random fleet 2: a circuit with two depots, 7 days | 7,013 | 130, 73, 85 | 28.0, 25.1 |
| random fleet 71: the same with acks after 4.4 days | 6,941 | 137, 76, 94 | 57.1, 57.9 |

### Faults

These runs of the [promise check](../docs/testing.md#the-promise-check) used a busy 32-core VM and `-files 2000`. The second starts on
release 0.1.0 and upgrades one node at a time under load. In each trial, each station loses its store at least three times.

| | `-seed 500 -trials 12` | `-seed 600 -trials 5 -release-binary` |
| --- | --- | --- |
| Faults on nodes; on links | 1,295; 1,112 | 826; 515 |
| Files accepted | 23,677 | 9,995 |
| Delivered; expired | 20,063; 300 | 8,380; 186 |
| Lost with their station's store, and not `protected` against that | 3,314 | 1,429 |
| Broken promises | 0 | 0 |

Seed 503 reported one violation, which was an error in the check. Its saved history passes the corrected check.

A later run (`-seed 800 -trials 14`) had 2,644 faults and 27,945 accepted files, of which 3,943 were lost with their station's store.
No other file was lost or corrupt, but two trials failed. In one, two watched files arrived twice, and that trigger is fixed. In the
other, a restored base exceeded its quota by 1.4% with held files, which is not fixed. One default trial has also failed once, because
the hook never ran for a file after a restore of the base. Of seven trials of the current build (`-seed 813`), one
stopped making progress and left a path without its newest version, and one did not finish in 170 s. These causes are not traced.

On a 32-core VM with ext4, whose power cut drops every unsynced write but tears no 4 KiB block, 11 cuts under
`bench/power_loss.py` lost none of 17,620 accepted files. Physical disks and SD cards have not been tested.

### Backlog and history

A relay with 640,000 pieces of 40,000 files peaked at 90 MiB, started in 0.37 s and sent its first block after 0.15 s.

With a year of history, 3.65 million files, the base restarts in 0.06 to 0.16 s with 81 to 92 MiB
(`go test ./test -run '^$' -bench History -benchtime 3x`, single trials beside other benchmarks). The first start after an upgrade
from 0.1.0, or after a repair, rebuilds the index in 13 s per year of history
(`go test ./internal/storage/history -run '^$' -bench Rebuild -benchtime 3650000x`).

A watched file adds at most 80 bytes of heap once it is accepted and 400 while it waits (`watch.TestMemoryPerFileIsBounded`).
With 200,000 watched files, 190,200 of them refused, a station peaked at 199 MiB in one trial on a 2-core VM.

At a station with 300,000 pending files, `status` took 13 to 17 ms (`bench/status_latency.sh ./courier`).

## What was not repeated for release 0.3.0

The VM had a load average of 200 to 450, and the emulations got about three cores in all. `govan` with its 10,000 files a day covered
0.6 days in five minutes, so I stopped it and offered 500 files a day instead. That checks the simulator, but not a relay's memory at the
full count, for which the only evidence is the benchmark with 640,000 pieces. The tenfold fleet, the day of 400 GB, the base at 4 TB a day,
gigabit goodput and the pipeline on other file sizes were not run.

The first goodput trial gave 86.0 Mbit/s, against 92.4 for release 0.1.0, and I suspected the new planner. Side by side on two more seeds,
at a lower load, releases 0.2.0 and 0.3.0 both gave 91.6 and 92.1 Mbit/s.

## Whole fleets of release 0.3.0

These runs were not repeated. Commit ebd83c81 has their scripts.

Each row is one emulation of 7 offered days at commit a2c3ce8, with real processes on 12 cores of a busy VM. Sizes, quotas and rates are
scaled down, so the rows test the file count and the simulator's accuracy, not the throughput. Every file was delivered and verified.

```sh
export SEED=201
bench/scale/full_count.sh ./courier govan /var/tmp/a results/a --offered-days 7 --scale 0.0005   # also: circuit
{ echo 'files_per_day = 2000'; cat bench/scale/tenfold_small_files.toml; } >tenfold.toml
bench/scale/full_count.sh ./courier tenfold.toml /dev/shm/b results/b --offered-days 7 --scale 0.01
bench/scale/report.py results/*
```

| Fleet | Files | Peak RSS in MiB: station, relay, base | `byte_p50` in hours: emulated, simulated | `byte_p99` |
| --- | --- | --- | --- | --- |
| `govan` | 70,000 | 123, 97, 102 | 13.5, 13.0 | 26.8, 26.0 |
| `circuit`: two depots, and acks after 5 days | 70,000 | 211, 122, 111 | 12.8, 12.9 | **64.2, 45.1** |
| tenfold: 10 stations, 600 relays | 139,999 | 113, 100, 179 | 15.4, 14.8 | 36.0, 34.9 |

The tenfold fleet has 20,000 files a day instead of 100,000, and fewer pieces per file. An emulation with 100,000 files a day
[did not finish](week-long-emulations.md#the-full-count-did-not-finish), because the VM lacked memory.

On `circuit`, the simulator is too optimistic about the slowest bytes. It gives 64 hours with only one of seven values of `--seed`, and
[the cause](week-long-emulations.md#the-circuits-tail-differs) is not known.

In one [emulation](#whole-fleets-of-release-030) of `bench/scale/growing_files.toml` with `--offered-days 2 --scale 0.005`, 99% of the appended bytes were
readable at the base within 31 hours (simulated: 38). With the same bytes in 300 finished files a day, `byte_p99` was 36 hours (simulated: 31).

## Search in release 0.3.0

`go test ./test -run '^$' -bench History -benchtime 3x` times a base with a year of history, 3.65 million files in the
page cache, on 2 cores. It restarts in 0.06 s. Each range covers three trials of three requests to the search page.

| Request | Seconds | Seconds just after a start |
| --- | --- | --- |
| the list by day | 0.02 to 0.03 | 0.02 to 0.03 |
| one day, or a text that many files match | 0.05 to 0.07 | 0.06 to 0.08 |
| a text that one file or none matches | 0.22 to 0.31 | 0.36 to 0.45 |
| a glob that nothing matches (`*[xyz]`, `*.{jpg,png,tif}`) | 0.34 to 0.42 | 0.47 to 0.52 |

With the [version table](../docs/formats/history.md#version-table), one busy trial took 1.8 times as long as release 0.4.0 for one day, and 0.7 to 2 times for the other requests.
The first start after an upgrade or a repair rebuilds that table in 86 s, because each day of this history is another run of the station. With a single run, a million files take
13 s and 127 MiB (`go test ./internal/storage/history -run '^$' -bench Rebuild -benchtime 1000000x`).

## The pipeline before release 0.5.0

A first series with commit 9eafe469 added files of 1 to 2 MB, which the manual had not quoted since release 0.1.0. They showed a regression that the mixed sizes hid: acceptance took 1.37 s (1.31–1.62) against
0.85 (0.77–0.86) with 0.4.0. After its fix it takes 0.8 s. The manual has the second series, and the rows for parity, rsync and NNCP from the first.

| First series | Trials | `mixed 2000`, in s | `small 1000`, in s |
| --- | --- | --- | --- |
| 9eafe469 | 8 | 5.8 (5.5–7.6) | 4.9 (4.2–5.4) |
| 0.4.0 | 5 | 6.8 (6.5–7.1) | 4.1 (3.8–4.5) |
| 46029e7 | 3 | 9.4 (8.7–10.8) | 4.3 (4.0–5.9) |

Two figures remain worse than those of 0.4.0:

- The peak RSS on mixed sizes is 198 MiB against 144. In one run of 1 GB on a busy VM, the base had 261 MiB against 90, and the sending station 128 against 72. I did not trace the cause.
- A compressible corpus crosses 200 Mbit/s at 340 Mbit/s against 356, with a ratio of 1.71 against 1.79. That fits the recoding after acceptance, which the link overtakes. Acceptance and one hop together take 7.9 s against 9.1.
