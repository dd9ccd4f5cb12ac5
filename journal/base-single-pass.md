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
- Not measured: `fallocate` on btrfs, which may disable its compression of that file, and the cores that recoded JPEG files can use.

## The chunk table stays at the end

One miniSEED file of 1 GB, with a payload of 670 MB, on the emulated disk and two cores of a busy VM. One run each.

| link | last byte, s | ack, s | bytes written for each byte |
| --- | --- | --- | --- |
| 400 Mbit/s | 13.6 | 39.4 | 1.00 |
| 120 Mbit/s | 44.8 | 83 | 1.42 |

Expanding during the arrival could save at most 13 s of the first row, and the time of the expansion in the second. With several files the disk is 98% busy, and it would save nothing.

- **It would not spare the staged payload.** Until all k data pieces have arrived, a parity piece may replace one, and decoding needs the payload's bytes of the others. A transfer that outlasts 30 s must also be durable.
- **It needs no other format.** The table is in the last data piece, and a sender of any release serves the ranges of a request in their order. A base that asks for that piece first has the table after a sixteenth of the
  payload. That also works for every payload that is already stored. A table in front would not, and a station would have to write each payload twice or leave room for it.

So the format stays. [A later entry](early-expansion.md) builds the expansion on that order.

## Where the last 10% are

A trace of the mix has 20 s of data, 2.8 s of flushes and 3.0 s of seeks, nearly all for about 70 commits of ext4's journal. A delivery's rounds, the ledger, the event feed and the contact log each make their own. With 300 MB of
1.5 MB files, the first 1.3 s and the last 0.6 s are such commits alone, and between them a batch of 64 MiB takes 1.65 s, which is 41 MB/s. Doubling the relay's rate did not change the total. Sharing one commit among those logs is untried.
