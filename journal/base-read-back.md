# Reading every file back, without holding up the base

## Problem
A file that arrived in one offer was hashed as it was written. A bit that flipped in staging meanwhile was delivered and
acked, and every good copy was then deleted. Other files were read back, but from the page cache. And a commit waited for
every assembly: a commit of 100 bytes took 5 s behind a slowed read of another file, which a read-back would make common.

## When to read

| option | verdict |
| --- | --- |
| Read each piece back while the next one arrives | Not built. It would cost no time, but misses damage to an earlier piece, which is the reproduced case. |
| `O_DIRECT` alone | Not built. Small files, unaligned ends and macOS would still read the cache. |
| After the last write: fsync, drop the cached pages, read | Chosen. Eight segments are read and hashed at once. |

The usual file is hashed once and no block checksum is computed again. Only a mismatch starts the pass that finds the
damaged block.

## One state for each file
A file's state was spread over six maps and four flags, and a read-write lock kept writes away from its assembly. It is now
one field, which also says who owns the payloads. Assemblies have two pools, so a file of one stripe never queues behind a
large one, and deliveries have their own goroutine. A commit waits only for the files that its contact brought.

Blocks that arrive during an assembly are dropped. Making them wait would hold queue memory, and with it other contacts.

The fault test found one mistake. Without the commit before each delivery, an intent reached the journal before the file's
blocks. After a power loss the delivery could not resume, and the superseded version stayed both at its path and in `versions/`.
The blocks are now recorded with the intent.

## Cost
`bench/pipeline/run.sh` on a 32-core VM, alternating with the release. Seconds for the hop to the base, in three runs. The host was
busy during the release's first run and the read-back's third.

| files | release | with the read-back |
| --- | --- | --- |
| `mixed`, 2 GB | 2.40, 2.86, 2.69 | 3.07, 3.12, 3.19 |
| the same from parity only | 3.75, 3.71, 3.84 | 4.15, 3.70, 3.83 |
| `small`, 2 GB | 6.02, 3.12, 3.11 | 3.32, 3.31, 4.67 |
| `large`, 2 GB | 5.35, 2.77, 3.05 | 3.27, 3.64, 4.23 |
| `tiny`, 20 MB | 2.33, 0.87, 0.68 | 1.45, 1.47, 2.13 |

Four guesses at the remaining cost, on a quiet VM, as medians of three:

| change | `tiny` (release: 0.57) | `large` |
| --- | --- | --- |
| none | 1.22 | 2.99 |
| read from the page cache | 1.33 | |
| 50 ms between batches of deliveries | 1.42 | |
| 16 small assemblies at once instead of 64 | 1.32 | |
| 16 segments in reads of 4 MiB | 1.22 | 2.95, with 113 MiB of RSS instead of 53 |

None was kept. The read itself costs tiny files nothing, so their loss comes from the new order of fsyncs. My guess, which I
have not tested, is that ext4 without a journal writes the staging directory again for each file that is synced while others
are being created.

### Against the goal of twice rsync's speed
Medians of three alternating runs on an idle 32-core VM, `mixed 2000`, in seconds:

| input | build | acceptance | first hop | second hop | rsync / courier |
| --- | --- | --- | --- | --- | --- |
| `SEED=1202` | 0.1.0 | 0.80 | 2.42 | 2.31 | 2.0 |
| | 71ae2ab | 1.14 | 2.41 | 2.69 | 1.85 |
| `SEED=1201`, with one file of 1.4 GB | 0.1.0 | 1.02 | 2.13 | 2.27 | 1.9 |
| | 6491e65 | 1.34 | 2.27 | 2.86 | 1.6 |

I suspected a fixed cost in starting or stopping the daemons, but 1 MB takes only 0.09 s longer than with 0.1.0. The second hop's loss grows with the
largest file, and equals one read of it at 2.4 GB/s. Only the first option above would hide that. Acceptance loses 0.3 s on both inputs. The compressor's
pipeline hands the serial SHA-256 to another goroutine for each chunk, which is my guess at the cause. One goroutine for each stage is untried. Even
with all 0.3 s, the ratio would stay under 2.

## Small acks beside a large file
`BenchmarkAckBesideAssembly` delivers files of 100 bytes, one after another, while 4 GB is decoded from parity and read back.
Three assemblies took 11.3, 3.8 and 7.4 s, and the slowest small ack in each took 0.15, 0.18 and 3.2 s. The target is 1 s.

`TestStalledAssemblyDelaysNoOtherFile` blocks the large file's read, fsync and removal for good, and the small file is still
acked. So I suspected the disk, and guessed at the removal of 4 GB of parity. I added plain fsyncs on the same disk as a control.
They stalled too, for up to 3 s, and before the removal. The virtual disk is sometimes half as fast, and an fsync then waits
behind all the writeback that the decoder has started.

| after every 64 MiB, the decoder | assembly, usual | slowest ack, usual | slowest ack when an assembly took 8 to 9 s |
| --- | --- | --- | --- |
| starts writeback | 4.0 to 5.4 s; 16.9 s on the fresh VM | 0.12 to 0.22 s (7 runs) | 4.6 and 5.7 s |
| waits for an fsync (chosen) | 3.8 to 4.6 s | 0.13 to 0.22 s (5 runs) | 0.96 s (1 run) |

One slow run is thin evidence, and it is close to the target.
