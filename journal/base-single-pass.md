# One pass over the base's disk

## Problem

A base on a hard disk took 14 MB/s of a mixed load from a link of 42 MB/s, 8.8 MB/s of 1.5 MB files and 44 files a second of 20 kB. The device counters gave the cause.
Each payload was written and synced in staging, read again, written as content, synced and read back: 1.78 bytes each way for each byte. Each file had its own fsyncs,
and several assemblies moved the head between their files, so a GB cost 3,058 seeks and 230 flushes.

The figures here are from the emulated hard disk of the contact benchmarks, with 2 cores, on a 32-core VM with a load average of 50 to 150. Each is one run unless it is a range.
[The measurements](../docs/measurements.md#a-base-on-a-hard-disk) have the current ones.

## Design

- **The page cache is the buffer.** A payload is written without an fsync and deleted after its delivery, so it seldom reaches the disk. A file that arrives at 4 MiB/s or more skips its
  commits for up to 30 s. The base reports a piece only once it is durable, so a crash costs a retransmission and no more.
- **The disk takes turns.** One assembly at a time writes a run of 16 MiB, and one batch at a time, of up to 1,024 files or 64 MiB, is synced, evicted and read back.
- **A manifest is a bundle of one.** Both go through the same batch, and neither is acked before the hash, the fsync and the read-back.

## What each change gave

| Change | Mix, MB/s | 1.5 MB files, MB/s |
| --- | --- | --- |
| release 0.4.0 | 14.0 | 8.8 |
| no fsync of payloads, turns, batches | 35.5 | 13.7 |
| 1.5 MB counts as small, and the read of a file's tail is aligned | | 26.7 |
| `fallocate` before the write | | 32.4 |
| the deliverer pauses to collect a batch | 38.7 | 34.0 |
| one batch at a time (kept, because small files need it) | 38.8 | 32.9 |

The mix now reads and writes 1.00 bytes for each, with 255 seeks and 95 flushes a GB. The 13.7 was a wrong guess twice: the files were just above the limit for batches,
and an unaligned read of the tail cost a further request.

| 20 kB files in bundles (`BenchmarkBundles`) | Files a second |
| --- | --- |
| first version, with 892 flushes | 525 |
| two batches that overlap | 480 to 540 |
| one batch at a time | 652 to 690 |
| batches of 512; of 1,024 | 633; 731 |
| set the mtime just before the fsync, so that ext4 joins the inodes in one commit: 387 flushes | 712; 793 |
| one fsync first and the others after it | 746 against 793 |
| `io_submit` with `IOCB_CMD_FSYNC` | 842 |

The last row lost. The kernel starts a worker thread for each request, and one run created 20,000 of them. `syncfs` would be one call, but it also writes the volatile payloads,
and does nothing on FUSE. Neither was committed. 512 goroutines call `fsync` instead.

On tmpfs with 4 cores, the store alone delivers 21,600 members of 1 kB a second, at 107 us of CPU each. Plain manifests of 20 kB reach about 290 a second on the hard disk,
because a contact offers only a window of files at a time.

## Later runs

The final code gives 33.1 to 36.4 MB/s for the mix in this setup, with about 400 seeks and 125 flushes a GB. I did not find what has changed since the 38.8. It gives 30.8 to 35.1 MB/s for 1.5 MB files, and 927 to 950
files a second in `BenchmarkBundles`. Three attempts to reach 42 MB/s failed, and none was committed:

| Change | Mix, MB/s | Flushes a GB |
| --- | --- | --- |
| none | 36.4 | 126 |
| the deliverer pauses for 8 times its batch instead of 2, which delays acks by up to 16 s | 37.7 | 92 |
| that, and a batch of deliveries takes the disk's turn: it lasts 0.3 s instead of 2, so there are more | 34.9 | 172 |
| the fsyncs of contents wait for a common round every 2 s; every 4 s | 35.7; 36.1 | 117; 110 |

## What stands in the way

- The write and the read-back of the mix take 20 s of the 27.6, so the ceiling is 50 MB/s. Flushes take 2.4 s, and seeks the rest.
- On the VM's ext4, a member of 1 kB costs 580 us of CPU, against 140 on tmpfs. The base makes about 30 system calls for each, and the fsync takes half of that time.
- The emulated disk is busy for 20 of the 25 s of the 20 kB run. A commit of ext4's journal takes 70 to 80 ms, and a delivery needs several: the content, the intents, the rename and the history.
  The intents could share the content's commit if they had the same batch.
- The chunk table is at the end of a payload, so expansion starts when the payload is complete. A payload that does not fit in the page cache is written and read once more.
  A table in front of each chunk would allow true streaming, and is a change of the station's format.
- Not measured: `fallocate` on btrfs, which may disable its compression of that file, and the cores that recoded JPEG files can use.
