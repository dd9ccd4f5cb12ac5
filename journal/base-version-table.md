# The version table replaces the history's LSM tree

## Problem

The history had a private LSM tree of six levels and a summary file, whose keys were hashes. It could answer only the questions that it was built for, and each new one,
such as the urgent files that await the hook, needed another key space. [SQLite](sqlite-on-vfs.md) now passes the same crash tests.

## Decision

The log stays the authority, in its released format, and the table is a cache of positions in it. [The format](../docs/formats/history.md#version-table) has the schema.

| Option | Finding |
| --- | --- |
| Rows are the authority | A trial needs a mode that writes both, and a damaged page loses deliveries that two replicas of the log would keep. |
| Rows repeat the entries | Not tried. The log must stay for a rollback, so every entry would have a third copy. |
| **Rows locate the entries** | No migration and no trial mode: 0.4.0 rebuilds its own cache after a rollback (`upgrade/version_table_survives_rollback.py`). A delivery needs no further fsync. |

No key is a hash, because a random index costs a page for each row. A duplicate is found through its path. The newest 8,192 entries stay in memory, so that one transaction serves them all.

The price is a slower rebuild, which happens once at the upgrade: 9.1 us for each entry against 3.9, and a peak RSS of 108 MiB against 56 (`BenchmarkRebuild` with a million entries, busy VM). With 3.65 million it took 11.5 us and 105 MiB.

That benchmark had one directory, and misled me. Day files continue 10,000 directories in turn, and then each row changed another page: 23.7 us, and `BenchmarkHistory`, whose 365 runs each claim every
directory, had not started after four minutes. Inserts in the order of the keys give 13.3 us and 86 s. Half of those rows are `claims`.
A listing of one day takes 0.18 s against 0.10, because each entry's lookup is a transaction. Searches are unchanged within the noise.

`BenchmarkDelivery` did not change within its noise. The checkpoint is rewritten whole in each transaction, and grows with stations times days. It has since [become rows](desk-view.md).

## Seams for later work

- **Replication.** A delivery is `PlanBatch`, `LogIntents`, the renames and `LogRenamed`. The intents of one batch are one append, which holds every decision about its paths, so they can become one Raft entry. The table
  is a function of the log and needs no replication.
- **An event feed** is `Scan` in the order of positions. A repair of the log changes the positions, so a consumer's cursor must be a file ID, which `versions` resolves.
- **Restore by import** needs the owner of each path of a station, which is a range of `paths`.

## The sets of file IDs remain

The base still has its files of ID sets (`base/store/idfile`): notified, archived, displaced, pruned and others. They record facts that are not in the log, so a cache that may be deleted
cannot hold them, and 0.4.0 reads them after a rollback. They should become entries of a replicated log, which would need 2 fsyncs where a save now needs up to 12, and the table would
index those. That is the same log that the base group replicates, so its format should be designed once, for both.
