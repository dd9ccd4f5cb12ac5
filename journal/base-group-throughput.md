# The throughput of a base group

## Problem

Three members delivered 38 to 43% of a single base's files of 1 kB. In a fleet on separate machines the leader's deliverer was busy for 35 of 40 s: 18 s waiting for commits, 7 s renaming files to their staged
names and packing them, and 5 s planning. A follower created and fsynced every file before it confirmed a command.

## The limit

A follower must create, write, sync and rename each file once. The leader does that too, and also receives, reads back and records it, so an equal follower is never the limit. The group's limit is the single base's, less what the leader adds:
one more read and write of each small file's bytes, and four fsyncs in a row for each round trip (its segment, the follower's, and both logs). Its network must send each byte once.

## Changes

| Change | Why | Gain by itself |
| --- | --- | --- |
| A follower confirms once the segment is durable, and stages the files afterwards, at most 16,384 behind. A marker says that it has. | The commit waits for one sequential write. | not separated from the next two |
| A segment is written in place, and its checksum finds a torn one. The leader saves several at once. | One round of fsyncs instead of two. | |
| The leader renames a file from where the base has staged it, and its marker lists those paths. | The kernel renames one file of a file system at a time. | With both above: 78% of a single base in one busy run, against 43 to 51% |
| One barrier for many staged files, in eight directories. | as at the single base | A follower's CPU for 60,000 files fell from 9.8 to 6.4 s. |
| The second follower takes segments from 1 MiB on from the first, as it did large files. If that takes too long once, it fetches all segments itself for 30 s. | The leader sent files below 8 MiB twice. | At 1 Gbit/s: 47% to 85% for 100 kB, and 51% to 93% for 1.5 MB. The slowest 1% of acks beside a slow follower: 0.78 s against 0.70. |
| The pipeline of a long batch also in a group. | A group waits longest for each step. | not measurable on a busy machine |
| A lagging follower fetches 16 commands ahead, and a large file from its own commit on. | On separate machines one fell behind what the others keep, and copied instead. | not measured |
| The leader copies no more large files at once than a follower fetches. | The others waited for the next request, 500 ms later. | 459 and 522 MB/s became 657 and 488, which is within the noise. |

The old benchmark hid a part of the gap and made another: on one file system three members share the journal and the lock of renames. `DISK_GB` gives each its own, but they still share the device. With files of 100 kB that alone gives a third.

## What failed

- **Moving the leader's sources to their staged names at the end of a term** (19f635b7). On a full disk that failed, and the fallback staged the segment again, which repeated three files in the emulator. Now the base can change no file after its term, and the sources stay.
- **A checkpoint in the background** was planned. The profile showed 4 s of 120 for checkpoints, so it was not built.
- Both benchmarks on an idle VM ran into my timeouts before three members had finished. They gave only the old code (43 to 51%), and two trials each of a group of one (89 and 100%) and of the catch-up of 1 kB files (90 and 93%).

## Catch-up

A copy synced every 128 files, renamed each under one lock after checking its ancestors, and synced the directories of each batch. Now up to 1,024 files share a barrier, eight batches run at once, each in a directory of its own, and the directories are synced at the end.
On a busy machine files of 1 kB went from 33% of `cp` and `sync` to 59 to 66%. `cp` writes in place and syncs once. A copy must write a temporary file, sync it, record its placement and rename it, or a crash would show a torn or a repeated file.

## Failover after a partition

| Cause | Cost | Fix |
| --- | --- | --- |
| The first check of a silent read counted bytes that had been acknowledged before it began. | 2 s | Silence counts from the kernel's time of the last acknowledgement. |
| The dialer looked once a second. | up to 1 s | It wakes when the contact can fall silent. |

The second alone changed nothing visible (median 4.5 s, at most 4.8). With both it is 2.5 s, and at most 2.6, in 9 trials on a busy machine.

## The leader's extra CPU time

One run had shown 47 CPU seconds at a leader with followers and 19 without. I first blamed the followers, and then the kernel's lock of renames. Both guesses were wrong: the CPU time is bimodal, and a group of one has the slow mode too.

These trials deliver 60,000 files of 1 kB on an idle 32-core VM, with each member on its own ext4 in memory (`TMPDIR=/dev/shm DISK_GB=1 WORKLOADS=1kB bench/count/group.py BINARY throughput`, dd44d63a). A cell has seconds, and the leader's CPU seconds.

| Trial | Single base | Group of one | Three members |
| --- | --- | --- | --- |
| 1 | 3.57; 11.6 | **5.43; 41.3** | 5.26; 18.4 |
| 2 | 3.23; 11.2 | 3.79; 13.8 | 4.50; 15.1 |
| 3 | 3.71; 12.5 | 4.08; 15.3 | 4.66; 15.5 |
| 4, on a second VM | 4.24; 14.3 | 4.35; 14.7 | 5.53; 17.6 |
| 5 | 4.05; 12.8 | 4.50; 15.7 | 5.42; 16.9 |
| 6, which the host delayed by 64 CPU seconds | 4.42; 14.7 | 5.55; 18.8 | **10.73; 63.4** |

**In the slow mode the store treats its disk as a hard disk.** It does so until a batch has taken at most 50 ms, or the last fsync of a batch's intents at most 4 ms (`runDeliverer`). Until then each file gets its own fsync, on up to 1,024 threads, and
batches have pauses and no pipeline. A base that starts with a backlog may have no such batch, and a group's batch also includes its commits. Two profiles of slow runs on a busy VM have `FindDeviceOffset`, which only that mode calls, no barrier, and 9 of 23 or 24 CPU seconds in `runBatches`.
The mode appeared in 4 of 18 idle trials of groups (with the two other builds below), and in none of 9 of a single base. It ends for good with the first quick batch, so it affects the first burst after a start or, presumably, a failover. The leader on separate machines used barriers, so it does not explain that run.

| Three members with a forced mode | Seconds; the leader's CPU seconds | Trials that the host delayed |
| --- | --- | --- |
| never quick (`maxQuickPause = 0`) | 6.11; 40.6 | 7.00; 49.5 and 11.59; 74.5 |
| quick from the start | 4.51; 15.3 | 7.00; 21.7, and one cut off by my timeout |

So the mode costs about 25 CPU seconds and a quarter of the rate. It is not fixed, because the trace came too late for the tests of a release. Two candidates are untried: the shortest fsync of a batch's intents instead of the last, and timing a few small writes with fsyncs when the store opens.

**In the quick mode** a leader needs a quarter to a half more CPU time than a single base. In profiles of 90,000 files on a busy VM (16.2 against 12.3 s), 1.45 s is `addDelivery`, which reads each file again, and 1.0 s is more garbage collection, for 1,505 MB of allocations against 786.

**Fewer allocations gained no time, and were not kept** (commit c689604c). A recycled buffer for each segment, releasing each file's bytes once they are encoded, and one concatenation of a chunk's intents reduced the allocations of that path from 382 to about 225 MB.
Three members then took 4.66 s with 15.8 CPU seconds, which is within the range above, and had the slow mode in the two other trials (6.46 and 6.10 s).

## No regression from the batch extension

In alternating trials, three members took 5.58, 4.74 and 4.67 s at c863d389, and 5.26, 4.50 and 4.66 s at dd44d63a. A single base took 3.52, 3.80 and 3.73 s, against 3.57, 3.23 and 3.71. That load has one station; the burst of 500 stations was not repeated.
A comparison with 120,000 files on the VM's shared device ran into my timeouts, and gave one figure: 13.1 s for three members at c863d389.

## What stands in the way

- **On one idle machine** three members reach 68 to 80% of a single base (median 75%), and a group of one 85 to 98% outside the slow mode. The rest is the second read, the garbage and the commits.
- **The history's fsync is a command behind the renames.** In 40 s on separate machines (38a222f7), the deliverer waited 21 s for it, the committer 20 s for a slot, and renames were applied for 19 s. Commands are applied in order, so I expect
  little from more slots. Letting the history overtake would change the order of writes, and is untried.
- **On separate machines** a burst of a million small files beside files of 30 MB reached about 4,500 files a second against 7,000 (27e32709, one run, with a failover in it). The deliverer spent 21 s of 80 packing and 30 s waiting for commits, of which the renames took 24.
- **A batch below 4,096 files has no pipeline,** so its two round trips add to the cycle. Planning the next batch during them would need the history's rows before their commit.
- **Files of 32 KiB to 8 MiB are created on a follower before the commit,** 46 s of a follower's 120 in a fleet with mixed sizes. Copying them ahead from the assembly, or packing up to 256 KiB, are untried.
- **A large file holds a worker of its assembly pool** while it is copied ahead, and a machine of 8 cores has 8.
- **A group of one** pays the leader's whole share, although nobody reads its segments. It could leave the bytes out, if a later member always started from a copy.
- The others keep a tenth of their disks for a member that lags, even if it is reachable and the files are hard links that cost nothing. At 370 MB/s that is seconds on a small disk.
