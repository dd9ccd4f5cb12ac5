# Relay payload: packs as an extent heap

**Problem.** A relay holds 640,000 pieces and frees them in whatever order acks come. It may write 1.2 bytes per
byte stored, must free space on a full disk, and must work on exFAT, which cannot punch holes.

## A file per piece
Reclamation is one unlink, so this is the simplest design. Commit 7afb3cf has it (`BenchmarkFilePerPiece`), with
group commit and 16 concurrent fsyncs. 1 GiB, one contact, a commit every 32 MiB, both through the page cache;
three alternating runs on a 32-core VM that other jobs were using.

| piece | packs, MB/s | files, MB/s | packs, CPU s/GB | files, CPU s/GB |
| --- | --- | --- | --- | --- |
| 16 KiB | 354, 438, 459 | 40, 26, 28 | 3.4, 2.7, 2.6 | 126, 87, 83 |
| 256 KiB | 476, 243, 488 | 233, 246, 389 | 2.3, 4.3, 2.2 | 6.6, 5.5, 4.8 |
| 4 MiB | 1026, 591, 990 | 294, 252, 468 | 1.0, 1.8, 1.1 | 3.8, 4.4, 2.4 |

## Append-only packs with compaction
Modelled, not built (`experiments/compaction.py` in 7afb3cf): each ack frees a random fifth of the pieces, and the
emptiest pack is copied only when space runs out.

| quota in use at each ack | 25% | 50% | 75% | 90% | 100% |
| --- | --- | --- | --- | --- | --- |
| bytes written per byte stored | 1.01 | 1.17 | 1.71 | 2.70 | 4.79 |

It misses the target exactly when acks lag and disks fill, and it needs free space in order to free space.
Punching holes instead of compacting would avoid both, but not on exFAT.

## An extent heap (chosen)
A piece may be split at any byte, so nearly any free range is usable and nothing is ever copied. Punching is only
a courtesy to other users of the disk. With the same acks at 100% of the quota (`BenchmarkChurn`, counted by
`/proc/self/io`, index included):

| pieces | bytes written per byte stored | extents per piece after five times the quota |
| --- | --- | --- |
| 256 KiB to 4 MiB | 1.011 | 3.1 |
| 4 to 64 KiB | **1.73** | 3.2 |

The second row missed the target. Each extent rewrites the partial pages at its ends, and three extents are many
for 14 KiB. Only files under 256 KiB make such pieces. See [whole pages first](#whole-pages-first).

The price of reuse is that stale bytes look like data:
- A section's checksum includes its piece and stripe, so a reader that races with an ack gets an error instead of
  another piece's block. Readers need no reference counts.
- The space of a dropped prefix is reused only after the index is synced. Otherwise a crash restores the prefix
  with its saved digest over foreign bytes, and the signature check passes.
- A rebuild cannot skip from header to header, because a stale header can span newer pieces. It reads everything,
  at about 880 MB/s here. Rebuilding in the background would shorten the outage; it was not built.

## Whole pages first
A **fragment** is a free range's bytes in a page that also holds a live piece. The earlier guess, best fit, cannot reach 1.2
and was not built: with one extent per piece, freeing a random fifth leaves 1.6 such pages per freed piece, and refilling
them rewrites 2 KiB of a neighbour each. That is 1.24 for the mean piece of 13.5 KiB, before manifests and the index. Padding
every piece to a page gives 1.22 on these sizes by arithmetic, and wastes that share of the quota too.

So some space has to stay unused. Pieces are still packed without gaps, but into free pages only, then onto the end of
a file. Fragments count as used up to a cap, which makes admission stop before they are needed. `BenchmarkChurn` with 4 to
64 KiB pieces, one run each on ext4 under Linux 7.3, where the old code writes less than it did under 6.18:

| fragments left unused | bytes written per byte stored | share of the quota that holds pieces | extents per piece |
| --- | --- | --- | --- |
| none, first fit (before) | 1.54 | all | 3.2 |
| none, but used last | 1.51 | 100% | 5.4 |
| up to 1/16 of the files | 1.25 | 94% | 3.9 |
| **up to 1/8** | **1.04** | 89% | 2.5 |

The order alone gains nothing in a full store. The price is 11% of the capacity of a relay that is full of such pieces; with
256 KiB to 4 MiB it is 0.2%, and writes fall from 1.011 to 1.001. Pieces well under a page exceed the cap and still
rewrite pages once the store is 7/8 full.

Two first attempts were wrong. Making fragments unavailable to the allocator broke the rule that an ack always frees
usable space, which a test of a tiny store caught. They are now only withheld from the reported free space, and the benchmark
fills what is reported, as admission does (1.044 both ways). Subtracting them from the quota made `status` blame the disk.

Left: on a file system mounted with `discard`, punching the holes of small pieces takes about two thirds of this benchmark's
time, and a pack's holes are punched under the heap's lock.

## Power loss inside a piece
A relay that was killed at a cut lost 0.4 to 1.3 s of a 100 Mbit/s link. There were two causes: a commit covered only complete
pieces, which for a 64 GB file have 4 GB, and inside an offer it ran only once a second.

Ending the writer and resuming it at each commit would stall the link for an fsync. Instead a commit syncs the open
pieces too, and logs each as a prefix **without applying that record in memory**. The writer keeps its extents, and only a restart
sees the prefix. The danger is the old one of a prefix over foreign bytes, so a discarded piece's space waits for the
sync that revokes its record; the fault test fails without that wait. With a commit every 300 ms the same seeds lose 0.33
and 0.38 s instead of 1.28 and 1.05 s. The two changes were not measured separately.
