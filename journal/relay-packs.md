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

The second row misses the target. Each extent rewrites the partial pages at its ends, and three extents are many
for 14 KiB. Only files under 256 KiB make such pieces. Best-fit allocation should help; it was not tried.

The price of reuse is that stale bytes look like data:
- A section's checksum includes its piece and stripe, so a reader that races with an ack gets an error instead of
  another piece's block. Readers need no reference counts.
- The space of a dropped prefix is reused only after the index is synced. Otherwise a crash restores the prefix
  with its saved digest over foreign bytes, and the signature check passes.
- A rebuild cannot skip from header to header, because a stale header can span newer pieces. It reads everything,
  at about 880 MB/s here. Rebuilding in the background would shorten the outage; it was not built.
