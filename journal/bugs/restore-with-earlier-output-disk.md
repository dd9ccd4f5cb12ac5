# A restored base trusts the lineage of an output disk that it has left (open)

An independent tester, a model, found it (entry 4 of its report on the operator's tools, case
`operator/restore_with_earlier_output_disk_repeats_delivery`). The base moved to a second output disk after its backup. The
restored settings named the first disk, whose `lineage` was still an original, so the base did not notice the restore and
delivered a file twice.

`lineage.Open` accepts any original replica. From the first disk alone, a work directory that was left cannot be told from one
that is current. Invalidating the old replica at the move was considered and rejected: it fails if that disk is unplugged at the time.

## A fix that was undone

A copy in the node directory's own store then meant a restore, whatever the other replica said. The case passed. But a base that is restored
beside its intact work directory is the common restore, and it now held back files and repeated others. `TestRestoredBaseDeliversNothingTwice`
failed, and so did all six runs of `TestPromisesHoldUnderFaults` on commits with the change. The old bug is rarer, so the change was undone.

Pass `--disk-image` to `recover` if the output disk has changed since the backup.
