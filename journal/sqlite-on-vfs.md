# SQLite on the crash-tested file system

Supersedes [metadata-store](metadata-store.md) for the station and the base.

## Problem

A station needs 640 bytes to 3 kB of memory for each pending file, and the target is 10 million files in 256 MiB. The base has a private LSM tree and 16 files of ID sets, whose
safety rests on the order of their saves. Both need transactions and indexes on disk. Three facts constrain the choice: full disks are normal, the binary has no cgo and
runs on ARMv7, and every store must pass `vfstest`, which fails each mutation in turn.

| Library | Finding |
| --- | --- |
| Pebble 2.1.7 | A failed log write is fatal. |
| bbolt 1.5.1 | It maps at most 2 GB on ARMv7, and wrote 45 times the bytes in [metadata-store](metadata-store.md). |
| `ncruces/go-sqlite3` 0.39.1 | It has a Go interface for files, and page checksums. In a probe on a full disk, **deletes failed too**, after 53 commits. |

## A full disk

A reserve file only postpones that failure, does nothing on a file system that cannot overwrite when full, and cannot exist if the disk was full at the upgrade. Every caller
would need a second path for "the acks have arrived but I cannot record them".

So the adapter keeps each changed 4 KiB chunk in memory until an fsync has succeeded for it. A commit touches no disk, and `Sync` is the only call that a full disk fails, up to 32 MiB of
changes. The same buffer solves a second problem. After a failed fsync Linux may mark the pages clean, and SQLite does not write its log again, so a later successful sync would confirm a
log with a hole. It also joins SQLite's two writes for each frame into runs of 1 MiB. The reserve remains, for the caller who needs a durable record before it can free anything.

The price is that a killed process loses its unsynced commits, like a power cut. That is one failure model instead of two.

## What the crash tests found

| Attempt | Failure | Fix |
| --- | --- | --- |
| Truncate the log, and sync, before it starts again | A torn truncation kept the first old frames, and recovery replayed them over newer pages: 9 rows where 15 were synced. | Zero and sync the header first. |
| Delete a log that has no database at the start | A clean close deletes the log without a directory sync. After a failed `Remove` the log returned beside a new database: "malformed". | Sync the directory before creating a database. |

One fault for each run (`vfstest`, 1,188 faults and 2,739 images) found the first, and left four of six removed safeguards alive: a failed fsync harms only after a kill, a restart and a
later power loss. Random histories with many faults and a torn image before every mutation found the second, and killed two more. One safeguard proved redundant and was deleted, and
the last has a test of its own. 200 such histories pass.

## Speed

`BenchmarkInsert`, with rows of 100 bytes and a path index, in synced batches of 4,096, on a 32-core VM with a load average of 50:

| Paths | Rows | us a row | Writes a row | Peak RSS |
| --- | --- | --- | --- | --- |
| continue 100 directories | 3 million | 5.8 | 0.014 | 26 MiB |
| random | 1 million | 41 | 0.63 | |

A random index costs a page for each row once it outgrows the cache. **A table should index no hash:** find duplicates through the path.

## Not covered

SQLite checks the log's checksums only in recovery, so a bit that flips in the log between a commit and its checkpoint is copied with a valid page checksum. The page cache normally holds the
log for that time. One connection serves readers and writers, so a listing must be paged.
