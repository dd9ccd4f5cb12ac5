# Scenario time in the emulator

## Problem

A scenario lasts weeks and has up to 640 processes. The run must take minutes, and its latencies and byte counts must
describe the protocol and not the host. `govan` has 8,122 contacts in 28 days, so on average fewer than two are open at
once: a fleet that shares one clock cannot use many cores.

All figures are with `--policy first`, on a 32-core VM that other jobs kept at a load average of 35 to 65. Wall times are
therefore noisy, and the variants were run alternately.

## Options

**Speed up the wall clock** and the link rates by one factor. Not built: at 1,000x a 600 Mbit/s link needs 75 GB/s at
full size, and whatever the host cannot deliver appears as a shorter contact.

**Byte budgets in slices**, chosen. Each link gets rate x slice bytes, and time advances when all links have spent
theirs or are done. The daemon reads its clock from a shared memory page, so a step is one store.

**One clock, or one for each node.** A node is influenced only through its contacts, so only contacts that overlap at a
node (a contact group) must advance together. A contact group borrows each node when that node's earlier work is finished. Waits
always point to an earlier scenario time, so there is no deadlock and no rollback. Events are sorted back into one
history behind the slowest clock. Setting `lookaheadSeconds` to 0 approximates one shared clock.
`govan --offered-days 0.05 --scale 0.002`, three runs each:

| lookahead | wall s | `byte_p50` s | `byte_p99` s | station link MB |
| --- | --- | --- | --- | --- |
| 0 | 43.3, 38.9, 43.9 | 31,126 to 31,411 | 42,471 to 42,558 | 509 to 512 |
| 6 h (chosen) | 30.4, 26.7, 26.9 | 31,182 to 31,653 | 42,558 to 42,573 | 509 to 512 |

The gain is 1.6x, less than I expected. Two days of `govan` average only 3.8 daemon cores (1,380 CPU s in 363 s), and
`tenfold` 6.7. The contacts of one node stay a chain, and a receiver verifies one Ed25519 signature per piece on its
event loop. At scale 0.002 the mean piece is 5 kB, and signature checks were 30% of relay CPU in `perf`. `first` also
copies 11 bytes between relays for each one delivered.

## Does the host's speed matter?

`smoke`, three runs each, beside the simulator:

| | wall s | `byte_p50` s | `byte_p99` s | station link MB | relay link MB |
| --- | --- | --- | --- | --- | --- |
| 32 cores | 17 to 19 | 47,154 in all | 82,751 in all | 1,556 to 1,560 | 323 to 331 |
| 1 core (`taskset`) | 27 to 31 | 47,154 in all | 82,751 in all | 1,556 | 329 to 330 |
| simulator | | 48,785 | 84,574 | 1,558 | 315 |

I guessed that plain budgets would not be enough. A sender can spend a whole slice into the receiver's socket buffer
before a slow receiver confirms anything, and the confirmations and acks of the last slice would then be cut off. So
1/32 of each budget is reserved for the lighter direction, and a slice ends only when the receiver reports that it is
drained. I removed both and ran `smoke --scale 0.02` twice on 32 cores and twice on one:

| | wall s | `byte_p50` s | `byte_p99` s, 32 cores | `byte_p99` s, 1 core |
| --- | --- | --- | --- | --- |
| with both | 7.6 to 8.5 | 47,848 to 56,060 | 85,292; 85,519 | 85,292; 107,519 |
| with neither | 4.6 to 7.0 | 56,031 to 57,102 | 90,173; 84,633 | 107,549; 91,600 |

**This does not confirm the guess.** The spread between runs is as large as the difference, and the two rules cost 20
to 65% of this small run's wall time. They stay because the race exists by construction. It does show a limit: at this
scale a contact carries a few hundred kB, about the 330 kB that wait in socket buffers at a cut, and `byte_p99` over 200
files moved by 26% between runs. Compare latencies where contacts carry megabytes.

Two days of `govan` at scale 0.002, one run:

| | `byte_p50` s | `byte_p99` s | link GB | control MB | peak pieces |
| --- | --- | --- | --- | --- | --- |
| emulator | 50,836 | 142,447 | 24.33 | 1,247 | 1,225,863 |
| simulator | 51,251 | 130,760 | 24.04 | 572 | 1,277,355 |

The emulator's control bytes are all link bytes except whole received blocks, so they include TLS, framing and the
partial block at each cut. [commit-size.md](commit-size.md) breaks the factor of 2.2 down.

## Mistakes

- The reclamation check took "no pending file" to mean "no payload on disk", and accused relays that held only the prefix
  of a piece. It now requires zero used bytes, or every ack.
- With delivered files kept, a second delivery would go to `versions/`, outside the tree that the emulator read, so the
  duplicate check could not fail. It now reads both.
- The stall detector first waited for a link to move no bytes, which heartbeats prevent. It now requires 1 MiB of progress.
- The daemon's 10 s silence timeout runs on the host's clock, and a link that waits for the next slice is silent. Nodes
  therefore get a timeout of an hour, and the emulator disconnects both ends 10 s of scenario time after a cut.

## Fault runs

Three copies of `smoke --scale 0.1`, each with 150 random faults during or just after contacts (every kind except
`destroy`; no `wipe`, `rollback` or `corrupt` at the station), each delivered 200 of 200 files without a violation.

## Full-size files

The 400 GB day first moved 53 MB/s, and the emulator used more CPU than any daemon. Each row adds to the previous one, and
covers the first 10 to 15 GB under a load average of about 200.

| change | MB/s |
| --- | --- |
| none | 53 |
| AES-CTR content hashed while it is written, parallel verification, and a higher CPU weight | 82 |
| proxy buffers of up to 2 MiB, contacts of 20 s instead of 138 s, `GOMAXPROCS=12` | 165 |

The whole day averaged 125 MB/s. Half of the emulator's remaining CPU time is writing the offered files to the page cache.
My first scenario rotated four relays. In the simulator the station then sent every file three times before its ack
returned, which the disk could not have written in an hour, so the day has one relay at a time.

## Where a full-count run spends its CPU

`perf` over three days of `govan` at scale 0.0005, with `utility`: relays 655 s, station 130 s, base 39 s, and the emulator 12% of the samples.

| share of a relay's CPU time | |
| --- | --- |
| Ed25519: pieces, gossip records, manifests | 35%, 6%, 3% |
| the Go scheduler and its monitor thread | 15% |
| reading and writing packs | 10% |
| everything under the node's mutex, including the planner | 4% |

I expected the planner to matter, and it does not. Variants on 0.1 days, run at the same time, once each:

| | CPU s: all | relays | station | largest relay MiB |
| --- | --- | --- | --- | --- |
| a slice polls the whole status | 115 | 70 | 25 | 66 |
| it polls the contacts and reads the status once (chosen) | 107 | 69 | 18 | 64 |
| and relays have `GOMAXPROCS=2` instead of 4 | 100 | 63 | 18 | 63 |
| and relays have `GOMAXPROCS=1` | 94 | 57 | 18 | 60 |

Relays keep four threads: their computers have four cores, and the emulation is meant to find races and to measure RSS. Precomputed
tables for a station's key might save a fifth of the total. I did not build them: the cost per piece matters only when pieces are a
thousandth of their real size, and that does not justify replacing the standard library's verification.

## What bounds the full-size day

The day took 53 minutes with `first` and the old data path, and 52 with `utility` and the new one, although the daemons' CPU time fell from
4,550 to 3,620 s. The relay spent 18 minutes at the station and 28 at the base, which includes the emulator's verification, and waited 6 for offers.

| | MB/s | disk busy | bytes per byte: written, read | cores used |
| --- | --- | --- | --- | --- |
| first 14 GB, old data path (b889b15) | 165 | 96% | 3.2, 1.9 | 2.2 |
| whole day (03be3ea) | 128 | 77% | 3.5, 3.3 | 2.0 |
| first 14 GB on tmpfs (03be3ea) | 171 | | | 3.0 |
| first 14 GB (538b00e), with less other load | 237 | 74% | 3.1, 3.0 | |

The disk's counters include other jobs. The disk is the first bound, but removing it gained little on the busy host: one relay makes the stages
a chain, and the run needs 16 CPU seconds per GB, 42% of them in the emulator, which hashes every byte twice and proxies it twice.

The station ended at 39 MiB after the day and at 27 to 30 MiB after 14 GB, so I suspected a leak. The same 10,000 files at scale 0.005 ended at
35 MiB, with a live heap of 2 MB in `GODEBUG=gctrace=1`. The rest is probably partly used spans and the runtime's tables. I did not
trace the full-size run.

## A slower week of acklag

The full-count run of `acklag` had a `byte_p99` of 90 h, against 64 h before, and the simulator agreed. Simulated at full size with
`--offered-days 7`, in hours:

| seed | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| b889b15 | 60.0 | 48.1 | 65.7 | 46.9 |
| 538b00e | 80.0 | 39.9 | 82.5 | 48.8 |

Seed 1 has 62.7 h at 03be3ea and 65.7 h at ac1dd65. The only lasting changes to the scheduler between that and the first slow build are 5fe536a
and 8df0fa2; I did not separate them.
