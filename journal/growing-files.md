# One mechanism for growing files and known content

Superseded by [deltas-as-an-optimization](deltas-as-an-optimization.md), [acked-bytes](acked-bytes.md), [consistent-snapshots](consistent-snapshots.md).

Every version travelled whole. A day file either left after midnight, or cost 12.5 times its size in hourly snapshots. Twenty
clips whose times moved by an hour, and which were then uploaded again, crossed the relays three times.

Both are "the base has these bytes already", so a manifest got one optional field that says so. The alternatives below were
weighed by arithmetic and not built; the measurements are of the chosen design.

## What a reference names

| option | why not |
| --- | --- |
| rsync's rolling checksums | They need the receiver's signatures first, which is a round trip of days. |
| content-defined chunks | An index entry per 64 KiB is 6 million a day at 400 GB, on a small computer, and a tail of 26 kB is less than a chunk. |
| a prefix alone | This was the first plan. SAC rewrites its header at every append, so each increment would be the whole file. |
| **a prefix with up to 64 patches** | |

Increments were first to carry the SHA-256 of the whole prefix. A new header invalidates that chain, so both ends would read
300 files of 50 MB every 45 s. A CRC-32C of the bytes outside the patches can be continued, and the station can test a refill
against it without the literals. A version still has its whole SHA-256.

## Where the station keeps the bytes

Keeping acked increments in the spool would write each byte once, but a refill or a comparison would have to decode up to 1,900
of them per file, and the index, compaction and salvage would each need a third state. A plain append-only copy costs one more
write per byte and no new state. With compression the sum is under 2; without, it cannot be.

## Increments are not files

A relay that never leaves makes 576,000 increments a day of 300 files, against 10,000 files. In the history they would
outweigh everything else, so they have their own range of IDs, which keeps their acks contiguous and lets every count skip them.
They are made only during contacts: in a blackout they would double the space of every day file for nothing.

An early increment simply stays in staging without an ack. A separate store of acked, unapplied increments would have freed relays sooner,
at the price of a second journal.

A refill is requested by putting the basis's ID in the existing resend set, because old relays drop new kinds of record. Naming
the waiting file there was the first idea, and is wrong: a request that outlived the file's ack would deliver it twice.

## Measured

`go test ./test -run '^$' -bench GrowingFiles -benchtime 1x`, with `-growing-content` for miniSEED, on ext4; one run each. 300 files gain 26 kB
twelve times, which is 45 s of 50 MB a day each time and the worst case. A real day spreads the final version over more increments.

| per byte | miniSEED | random |
| --- | --- | --- |
| station's link payload, against the whole file compressed | 1.026 | 1.001 |
| station's control bytes, likewise | 0.029 | 0.015 |
| disk writes at the station | 1.92 | 2.33 |
| disk writes at the base | 3.95 | 3.32 |

The base writes each byte as a compressed piece, as a decoded increment, into the basis, and into the version. Renaming the basis
into place would save the last, but a writer that has only paused would then need a refill.

## What the tests found

- When the base lost its basis, the refill made a new inode and `growing/` kept showing the old one.
- The same loss left a name in `growing/` that nothing owned. The seeded random histories found it in 2 of 8 seeds.
- Twenty clips that were uploaded twice more left 15 copies in `versions/` in one run and none in another. The first guess was that the
  repeats overtook each other, but a test of that passed without any change. The copies were removed after the ack, where a reader could
  still see them; they now go before it, and four runs left none.

Rereading found that increments which wait in staging could take the quota that their refill needs. They no longer count against it.
