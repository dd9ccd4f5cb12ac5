# One block of IDs for each class, and no new order key

## Problem

An ack names the members of a bundle. If two priorities alternate and only one is delivered, 10 million files make an ack of 5 MB, against 618 bytes with one sequence
for each priority ([bundle-format.md](bundle-format.md#the-ack)). But the sequence number also orders the versions of a run, in every release.

## Options

The plan was a new order key, (generation, ordinal), in the manifest. I compared the options by reading, and built only the last.

| Option | Finding |
| --- | --- |
| A new key in the secret | A base of 0.4.0 rejects the field, and orders by sequence without it, so a rollback would misorder versions. Stored versions and stations of 0.4.0 have no key, so the order of runs must stay beside it. A resend names its position by ID alone. |
| The version number as the key | The base raises it when a restored station wins a path, so the history does not have the station's value. One source dated 2103 would also raise every later file of the run. |
| A bitmap in the ack | 1.25 MB, and a new record kind, which released relays drop. |
| **Blocks, and a rule that keeps competing versions in order** | No format changes. |

The base compares only versions that compete: those of one path, or of a path and its ancestor. So the sequence need not order all files of a run. Each class draws from
its own block of 2^24 numbers, opened at its first file. A version whose competitor of this run has a higher block takes that block. (run, sequence) is then still a total order on
every set of competing versions, also for a base of 0.4.0, and a station with one class has the same IDs as before.

Finding competitors costs a lookup for each ancestor and two for the descendants. After a single urgent file, every bulk file would have paid that. A Bloom filter
of the names outside block 0 (8 MiB, untouched until then) limits the lookups to paths that may have one.

## What else read the sequence

- A revocation's cut-off was one ID for each run, and would have validated the 16 million unused IDs of each lower block. It now has one for each block. A relay of 0.4.0 reads
  it in the old, wider way, and the base does not. A cut-off of 0.4.0 beyond the 16,777,216th file of one run now omits the files before that number.
- A restored station compared the IDs that it has lost with its own. An ID of another block now counts as later.

## What remains

A path that moves to a class with a lower block keeps its higher block until the next start, and takes the members of its group commit along. Each such commit adds one
range to the acks until its file is delivered.
