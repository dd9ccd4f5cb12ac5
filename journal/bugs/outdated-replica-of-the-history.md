# An index from a backup vouched for a damaged delivery log

This was a lead from the review of [H5](H5-salvage-repeats-delivery.md), by a model, and a test confirmed it. The base's output disk, with `delivery-log/`, is outside the node
directory. The node directory is restored from a backup, and the log on the output disk is zeroed. The base started without `history_lost`, and so held back nothing that it had delivered since the backup.

## Cause

Each of two checks relied on the replica that the other had ruled out. The lineage beside the log was an original, so the base was not restored. The index was intact and had
every readable entry of the log, so no entry counted as lost. The same happened with the roles exchanged, and if only the log's end was zeroed, which looks like a torn write.

## Fix

If only one directory has a current lineage, the base reads that directory's history in full before it starts. If it is missing, damaged or torn, the base counts as
restored. The check writes nothing else and comes first, because a start renews both lineages and truncates a torn end, which erases the evidence.

## What remains

A log that was cut at the end of a record, or [at most 12 bytes after it](simulation-order-failures.md), looks intact. The base notices when a peer shows it an ack that it lacks.

## Tests

`TestReplicaFromABackupDoesNotVouchForADamagedOne` failed in all six damaged variants without either fix.
