# The format of a bundle, and how it is acked

## Problem

In release 0.4.0 each file has its own HPKE seal, two signatures, two checks on each hop and its own gossip. A file of 1 kB costs 1,622 us of CPU
time over two hops, against 104 for rsync, and 385 bytes on each link. Relays of 0.4.0 must carry whatever replaces that.

## The payload

| Decision | Alternative | Reason |
| --- | --- | --- |
| An ordinary manifest with one sealed flag | A new manifest version | Released relays refuse another version. |
| The table comes first | Last, like the chunk table and the spool's directory | The base can deliver members while the pieces arrive. The station knows every member when it closes a bundle. |
| The manifest has the hash of the table | The hash of the payload | The table has each member's hash, so closing a bundle reads no content. A second pass over 64 MiB would take 0.7 s of a hard disk, during a contact. |
| A member has the optional fields of a secret | Its own flags | The base turns a member and a plain manifest into the same value, and keeps one set of delivery rules. |
| At most 16,384 members | 65,536 | A decoded member takes about 250 bytes, so a table takes 4 MB and not 16, for each of many bundles at once. The manifest is then already under 0.1 byte for each member. |
| Differences and shared path ends | Columns and Zstandard | 60.6 bytes for each member with three interleaved channels, of which 32 are the hash, 5 the nanoseconds and 7 the encoding with its CRC. Compression could gain at most 14 of them. Not built. |

Encoding and checking a full table takes 9 ms (`BenchmarkTable`), or 0.55 us for each member.

## The member count

A relay must report files, not bundles, and relays of 0.4.0 must still carry the bundle. They refuse a longer header, and their index keeps only the header.

| Where | Why not |
| --- | --- |
| before the sealed bytes, which relays do not parse | Each start would read every manifest from the packs, or the index would get a record that a rollback cannot read. |
| in the bundle's ID | Acks and holdings rely on consecutive IDs. |
| in the payload's size, by padding | It adds 8 KiB on average, also to a bundle of two short files. |
| **in the block size,** as 262,145 minus the count | Chosen. It costs no byte, and is wherever a header is. The blocks are no longer whole pages, but neither were the extents that they are read from. |

Holdings have no block size, so a node counts another relay's bundle as one file unless it has that bundle itself.

## The ack

The plan was to ack a bundle by two IDs, one for the relays and one for the station, and never to list members. I computed the size of one station's ack for three rules.
Files of two priorities arrive in random runs, and only one priority has been delivered.

| Files; length of a run | Members' IDs, one sequence | Second ID | Members' IDs, one sequence for each priority |
| --- | --- | --- | --- |
| 300,000; 30 | 6.4 kB | 49 B | 32 B |
| 300,000; 1 | 150 kB | 49 B | 32 B |
| 10 million; 30 | 213 kB | 1.2 kB | 606 B |
| 10 million; 1 | 5.0 MB | 1.2 kB | 618 B |
| a year with everything delivered, and 300 deltas among 10,000 files a day | one range for each run | **106,000 ranges, 214 kB, for good** | one range for each run and priority |

The last row was the surprise. A delta keeps its version's ID, so with the second ID each delta is an island among IDs that no ack ever names. The gaps of the
first column close when the backlog is delivered, and those never do. With 500 stations that is 100 MB a year on every relay.

The second ID also needs a translation at each place that reads versions from an ack: the restore detection, resends, the catalogue, archival records, short acks and the counts of `status`,
about 20 calls of `SelectFiles`. Relays of 0.4.0 could not translate at all, and would keep catalogues of delivered files.

So the ack names the members, as it already names the version that a replacement carries. One bad member then needs no rule of its own, except that the station must hear of it. I first
derived that from an ack with the bundle and without the member, but a short ack may be cut anywhere, and would cause needless resends. The base therefore adds an explicit mark.

## What remains

The third column needs a range of sequence numbers for each priority and loss tolerance. The sequence number then no longer orders the versions of a run, which `placement.Order` and
the clearances assume. It should therefore come with the order key of the restore by import. Until then the worst case is the first column.
