# A copy of a file that keeps changing

This replaces the tolerance for a changed header that [growing files](growing-files.md) introduced.

## Problem

A SQLite database committed while its snapshot was read, and the base delivered a malformed file. The station read a changed
file twice, and forgave up to 4 KiB of differences in the first 64 KiB so that a recording with a busy header could travel.
The test for the fix records every content that the source ever had, and it showed four causes instead of one:

| Cause | Input |
| --- | --- |
| The forgiven header | A commit changes the first page and one that is not read yet. |
| The size was taken before the bytes | A commit between `fstat` and the first read appends a page and counts it in the header. Both reads agree, and the file is a page short. |
| The two reads were compared by CRC-32C | Pages that end in their own CRC-32C all look equal. |
| An unchanged stamp skipped the second read | A write to a dirty mapped page changes no stamp. |

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Forgive nothing | Fixes the first cause only, and a file whose header changes during every copy never travels. |
| Stop the writer with a lease | Impossible while it has the file open, and it [fails some writers](detecting-writers.md). |
| Clone the file (`FICLONE`) | ext4 and FAT have no clones. |
| **Read twice around one instant, and hold the busy blocks in memory** | Two reads, as before, and 8 bytes for each 32 KiB. |

A byte that is equal in a read before an instant and in one after it is taken to have had that value at the instant. Nothing
requires the two reads of different bytes to be equally far apart. So the first pass only hashes blocks, and the copy is their
second read. The first block, the last one and the tail are read twice within milliseconds, around the read that finds the end
of the file, which makes the size a part of the instant. If the copy meets a changed block, the next first pass learns which
blocks are busy, and holds up to 4 MiB of them too. There are four attempts.

The view is a `vfs.File`, so whole files, deltas and increments need no check of their own.

The first version read each busy block with its own call. A database that committed before every ninth read then failed all 64
captures, and it passes now that neighbouring blocks share a read. A capture first tries to span 16 ms, so that it
falls between two commits rather than inside one.

## What remains

- A large file that changes in ever different places during each of four copies has no instant that a reader can prove.
  The watcher retries, and lists it as `failed`.
- A database that never pauses can be captured inside a commit. The source had those bytes, but they need its journal.
- A block that changes and changes back between its two reads goes unnoticed.

## `send`

`send` at first kept trusting the stamp, to avoid reading every file twice, and a test showed that it tore a mapped file. It now takes a lease
for a moment after it has read the stamp. Without a writer, a later mapping changes the stamp at its first write, so one read suffices.
With a writer, or where no lease is possible, it reads the file twice, and still refuses it if the stamp changes. Only a known writer
causes the 16 ms wait.

The table has the CPU seconds per GB of `BenchmarkStation/*/accept`, in alternating runs on a 32-core VM that was too busy for wall times.

| Files | Stamp only | With the lease | Read twice |
| --- | --- | --- | --- |
| 40 MB | 2.01, 1.80, 1.87 | 1.82, 1.80, 1.72 | 2.32, 2.41, 2.70 |
| 10 kB | 41.9, 39.5, 39.1 | 43.8, 40.5, 35.8 | 46.1, 48.1, 54.2 |

On overlayfs each lease also reads every process's mappings, which was not timed.
