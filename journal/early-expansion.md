# Expanding a payload while it arrives

## Problem

On 62 machines the base's disk moved 158 GB for 50 GB of content, where the limit counted 100 ([the run](full-size-runs.md)). A compressed payload was staged,
read again and only then expanded, so the cores idled while the link was busy and the reverse. A later run added that cut contacts stayed for 30 to 80 s in their last commit.

## Options

| option | verdict |
| --- | --- |
| Never write the payload, and keep only the content | Not built. Until all k data pieces have arrived, parity may replace one, and decoding needs the payload's bytes of the others. A cut would lose the whole file's progress. |
| That, and compress the content again after a cut | Not built. Equal bytes need the station's build and kind of processor, and recoding takes 150 CPU s for a GB. |
| Report staged pieces without an fsync | Not built. The kernel writes them after 30 s anyway, and a station would plan on pieces that a power cut removes. |
| A reader that blocks until its blocks arrive | Not built. The pipeline takes a chunk's memory before it reads, so stalled links would hold what other files wait for. |
| **Request the piece with the chunk table first, and expand each complete prefix in steps** | Chosen. It changes no format, and works with senders of 0.4.0. |

Nothing relies on the prefix. It is not journaled, a failed step leaves the error to the assembly, and the read-back hashes the whole content as before. Admission does not count
it, so a step needs free space for twice the content, and an idle prefix goes after a minute. A request that cannot complete its file starts none.

## What each change gave

The emulated hard disk and two cores of a VM with a load of 25 to 130. One miniSEED file, and one run for each figure.

| 600 MB at 400 Mbit/s, last byte after 8.2 s | ack, s | bytes written for each byte |
| --- | --- | --- |
| before | 22.7 | 1.00 |
| early expansion | 19.0 | 1.43 |
| and a commit skips a file between two of its pieces | 21.1, at a load of 70 | 1.00 |

**The 1.43 was an old race.** A commit skipped a fast transfer only while it had a writer, and no piece has one until its first block is complete. Pieces in order had hidden that, because they share runs.
I infer the cause from the code, and a test shows the race. The expansion itself needs 11 CPU s, and the read-back 6 s after it.

| 300 MB, of which 85% were staged as parity and have left the page cache | MB/s | seeks per GB |
| --- | --- | --- |
| before, with a read-ahead of 128 KiB | 18.1 | 1,493 |
| prefetch 16 stripes piece by piece, and the payload in runs | 22.3 | 592 |

In both rows the kernel also wrote the decoded payload. Without that, the second took 26.2 MB/s and 246 seeks. With this kernel's own read-ahead of 2.5 MiB the prefetch gains nothing: 28.5 against 26.1 for 600 MB.

A cut contact now returns the reservations of the pieces that have not arrived before its commit, and a commit flushes the writers of all contacts together instead of one after another.
I did not measure those two.

## What stands in the way

- **A payload that spans several contacts is written once,** at each cut, and is read again if it has left the page cache. Its limit is therefore payload + content + read-back, or 2.8 bytes for each byte of the mix and not 2.
- Only the contact that completes a file expands early, and only if the last data piece and the first are among its pieces. Parity is decoded by stripes, so no prefix of the payload exists before the last piece.
- The read-back starts after the last chunk. It could follow the prefix, but the stamp that guards it would then have to ignore the base's own writes.
- **The mix on a hard disk gains nothing,** since that disk was already 98% busy with one write and one read of each byte. A trace of 26.8 s has 20.1 s of data, 125 flushes (2.5 s) and 293 seeks (2.9 s).
  42 MB/s leaves 3.8 s for both. With 300 MB of 1.5 MB files, 6 of 10.8 s are data, and the first and the last 1.3 s are about 18 commits of ext4's journal each, for the ledger, the delivery and the logs.
