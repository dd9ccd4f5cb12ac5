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

## What stands in the way

- **On one busy machine** three members reach 53 to 63% of a single base, which has itself become half as fast again.
- **On separate machines** a burst of a million small files beside files of 30 MB reached about 4,500 files a second against 7,000 (27e32709, one run, with a failover in it). The deliverer spent 21 s of 80 packing and 30 s waiting for commits, of which the renames took 24.
- **A batch below 4,096 files has no pipeline,** so its two round trips add to the cycle. Planning the next batch during them would need the history's rows before their commit.
- **Files of 32 KiB to 8 MiB are created on a follower before the commit,** 46 s of a follower's 120 in a fleet with mixed sizes. Copying them ahead from the assembly, or packing up to 256 KiB, are untried.
- **A large file holds a worker of its assembly pool** while it is copied ahead, and a machine of 8 cores has 8.
- **A group of one** pays the leader's whole share, although nobody reads its segments. It could leave the bytes out, if a later member always started from a copy.
- The others keep a tenth of their disks for a member that lags, even if it is reachable and the files are hard links that cost nothing. At 370 MB/s that is seconds on a small disk.
