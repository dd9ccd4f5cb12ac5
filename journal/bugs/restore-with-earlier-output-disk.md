# A restored base trusts the lineage of an output disk that it has left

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

## Fix

The rejected option was the only one left, and its defect can be narrowed. The store lists its work directory. A start that finds another one in the list rewrites the old
`lineage`, which makes it a copy. If the old disk is not mounted, it stays listed, and every later start tries again. The list is self-identifying, so a backup that is
tried with another work directory does not touch that of its original. Deleting the old file would have been wrong, because a base without any `lineage` counts as new.

The cost is one read at each start. `TestBaseThatIsRestoredOntoAnEarlierOutputDiskNoticesTheRestore` fails without the fix, and also checks the common restore.

## What remains

Nothing can mark a disk that was unplugged at every start after the move, and a move under an earlier release is not listed. Pass `--disk-image` to `recover` then.
