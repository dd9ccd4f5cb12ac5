# Bursts at the station, and groups at the base

## Problem

200,000 files of 1 kB crossed two hops no faster than with `rsync`. Both ends handled each file on a goroutine of its own, and both profiles were flat:
no function had over 7% of the time. The files already shared their commits, but nothing else.

The figures are from a 32-core VM with a load average of 15 to 100, with `GOMAXPROCS=4`, on tmpfs. Each is one run, so CPU times are good to about 15%.
[The measurements](../docs/measurements.md#many-small-files) have those of an idle VM.

## The station

A **burst** is up to 1,024 files under 32 KiB whose paths are new. One goroutine reads them under one timeout, and they share two range queries, one reservation and one
commit. It handles nothing else: any other file, and any error, is left to `Accept`, which has all the rules. Both use the same code to read, encode and commit.

| step | us of CPU a file | files a second |
| --- | --- | --- |
| before | 139 to 148 | 19,000 to 25,000 |
| bursts; `send` streams its walk and gets the IDs of a burst in one event | 61 | 47,000 |
| two requests in flight; one pass of `isNoise` instead of five | 53 to 58 | 72,000 to 78,000 |

Sequential reads would be slow on a share with 5 ms of latency. A burst therefore stops after 250 ms, is abandoned after 2 s, and ends the bursts of its request in both cases.

The first version let a burst count its own files towards the threshold for bundles. `TestDeepQueueCrossesShortContacts` then delivered nothing, because it had passed only
by its single files. That led to [the study of bundle sizes](bundle-size.md).

## The base

A **group** is up to 256 members of up to 256 KiB. One goroutine reads their payload once, reserves their space once, and writes, syncs and reads them back. A member with any
problem goes to the pool, which finds the cause.

| step | us of CPU a file | files a second |
| --- | --- | --- |
| before | 121 | 26,000 |
| groups | 94 | 29,300 |
| a run of 64 renames opens each directory once | 90 to 100 | 30,000 |

On ext4 the base's CPU time for a file of 2 kB is 178 us. It was 580 for one of 1 kB.

## A hard disk

`BenchmarkBundles/20kB` on the emulated disk: 20,000 files, whose write and read-back take 8.8 s.

| batch; concurrent fsyncs | files a second | flushes | seeks |
| --- | --- | --- | --- |
| 1,024; 512 (before) | 842 | 389 | 417 |
| 4,096; 512 | 985 | 305 | 265 |
| **4,096; 1,024** | 1,062 | 269 | 291 |
| 8,192 and 128 MiB; 1,024 | 1,113 | 251 | 334 |
| 4,096; 512; all times set first | 761 | 575 | 381 |
| the same, and one fsync before the others | 712 | 622 | 426 |
| 4,096; rounds of 512 with a barrier | 768 | 648 | 353 |
| 1,024; one `syncfs` | 588 | 203 | 1,274 |
| 4,096; one `syncfs` | 446 | 165 | 1,817 |

I expected a barrier to put 512 files into each commit of ext4's journal. But a thread that arrives after the commit has begun its flush issues a flush of its own, and Go starts
threads slowly. Without a barrier, two cohorts alternate, and each commit has half of the threads. `syncfs` needs 40% less CPU, but also writes the staged payloads, 400 MB here, between
the contents. A deliverer that always pauses for 4 s while groups run saved 3% of the seeks, which is within the noise. The losers were a few lines each, and were not committed.

## A quick disk

On ext4 the three phases of a batch take 90 us a file in series, of which the fsyncs are half. Commit 92ca0dae therefore wrote the next batch during the fsyncs, if one of them had taken under 4 ms.
It gained nothing, and was reverted. `BenchmarkBundles/1kB` on 8 cores of an idle VM, alternating: 8,711, 9,593 and 10,375 files a second without it, and 10,251, 9,184 and 8,960 with it.
I did not find what the phases contend for.

## Not measured

240 relays with 1,000 files of 20 kB each (`bench/contacts/measure.py unloading --cores 8 --file-count 1000 --file-bytes 20000`) gave no result within 175 s, probably because one Python process
generates and checks all files. 48 such relays unloaded in 4.3 s on tmpfs, which is 11,200 files a second, with 2.4 of the base's 8 cores in use on a busy VM.

## What stands in the way

- **The deliverer is one goroutine.** It takes 25 us a file: 9 to plan, 9 to log the intent and rename, and 6 for the history. That limits a base to 40,000 files a second on any
  number of cores. A plan also waits for up to 0.8 s while the history's table is updated, because SQLite has one connection.
- **A delivery is about 15 commits of the file system's journal,** which interrupt the runs of a hard disk. A trace shows two seeks around each.
- **One fsync for each file.** On a fast disk `syncfs` is three times as quick, but its cost depends on all other writes to that file system.
- **At the station,** 11 us are system calls, 7 the test for compressibility, 5 SQLite, and 3 the closing of bundles, which reads the rows again.
- [A later entry](station-small-files.md) takes on the station, and watches.

## Beside rsync in one run

The figures above compare runs on different machines, which flattered courier. In alternation on one idle VM at 1d0dd892, three trials gave 23,332, 21,707 and 24,141 files a second against
rsync's 22,699, 24,524 and 25,471. So courier is 5% behind, with 2.3 times the CPU time.
