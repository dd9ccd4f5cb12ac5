# The event feed

## Problem

The only way to learn of a delivery was the delivery hook, which also archives, and `files --since` selects by the time of acceptance. A consumer needs each event once, in order, from a
position that survives restarts, repairs and failovers. The events come from three places: the history, the archival record and the ledger's expiries.

## Options

| Option | Verdict |
| --- | --- |
| The cursor is an offset in the history | No archivals or expiries, and a repair rewrites the log and appends the restored entries at its end. |
| New kinds of entries in the history | Release 0.4.0 refuses them after a rollback, and the fsync of each archival would contend with deliveries. |
| Write each event where it happens | A second commit on the path of a delivery, and a crash between the two needs a reconciliation anyway. |
| The cursor is the three ID sets | Exact without any log, but kilobytes long and without an order. |
| Record only when someone reads | No cost without a consumer, but the order between types and the names of expired files are gone by then. |
| **A log that follows the sets** | The reconciliation is the only mechanism. Chosen. |

None of the losers was built. The feed takes a snapshot of the immutable sets after each change of the ledger, at most every 20 ms and without I/O. Once a second, or when a reader asks, it
appends the differences. So the order of deliveries is exactly the history's, and the order between types is exact to 20 ms, except among the unrecorded events before a crash.

A record has runs of IDs and no paths: 400,008 events took under 1 MiB. Each batch has a random tag and names its predecessor's. That one rule detects a restore, also of a disk image that the
lineage cannot see, merges damaged replicas, and resolves diverged ones. A cursor from before the backup stays valid. The base group replicates the files like any others.

A marker's `delivered` and `set_completed` are in one record. As two records, a crash between them would have lost the second, because no set says which files are markers.

## Speed of a reader

Single runs on a 32-core VM with a load of 80 to 190, through the command line with `--json`:

| Reader | Events a second |
| --- | --- |
| One `GetEntry` for each event, which is two transactions | 42,600 of 400,008 |
| One range query for a run of IDs, and the paths' owners in transactions of 256 | 71,900 of 2,000,008 |

In the second, the history takes 38% of the daemon's time and JSON 30%. They now run in two goroutines, which was not measured by itself. The lookup of each path's owner serves only `destination`, which must
point into `versions/` for a superseded file. With 30 million events in 1.5 million batches, a start and a resumption in the middle take 0.18 s together (`BenchmarkLongFeed`), because each reads one segment.

## Limits

- A gap in both replicas invalidates all later cursors, and their events are recorded again. Skipping the gap would lose events silently.
- An expiry whose catalogue entry has not arrived has no path, and never gets one.
- Nothing is ever pruned. A base with one event in each batch writes about 60 bytes an event.
