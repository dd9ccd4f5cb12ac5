# A restored base trusted the lineage of an output disk that it had left

An independent tester, a model, found it (entry 4 of its report on the operator's tools, case
`operator/restore_with_earlier_output_disk_repeats_delivery`). The base moved to a second output disk after its backup. The
restored settings named the first disk, whose `lineage` was still an original, so the base did not notice the restore and
delivered a file twice.

`lineage.Open` accepted any original replica. From the first disk alone, a work directory that was left cannot be told from one
that is current. Invalidating the old replica at the move was considered and rejected: it fails if that disk is unplugged at the
time. Now a copy in the node directory's own store means a restore, whatever the other replica says. The original's runs are kept.
A missing or damaged replica in the store is treated as before.

The cost is availability. A base that is restored beside its intact work directory used to continue at once, and now holds earlier
files until their stations answer or the operator resumes it, as after `--salvage`. A base whose store is lost entirely, and whose
restored settings name a disk that it has left, still needs `--disk-image`.

Test: `lineage.TestStoreIsRestoredIfItsFirstReplicaIsACopy`. It replaces a test that asserted the old rule.
