# H11: A base that was ever restored moved users' files out of the tree

A tester, a model, found this as entry 16 of the uplink report. Long after a restore that had lost nothing, a new version moved a user's edit to `versions/`, and a new
file moved a user's directory there, without a warning. A base that was never restored keeps both and warns `path_conflict`.

## Cause

The base took every unknown file for a delivery that its history had lost, for as long as its lineage recorded a restore.

## Fix

An unknown file is a user's if the station's version list rules out a forgotten delivery there. For a path with a recorded version, no later one may be possible.
For any other path, the history must have every file that the station had offered. An operator's `accept-versions` is no evidence for this.

My first version also required that the station had offered the arriving file to nobody before the takeover. The case still failed: `recover` had finished before
the station answered, so the first version was unconfirmed, and replaced the user's file when it was confirmed. A forgotten delivery of the arriving file has its
hash, so the base now compares that instead.

A tester, a model, then found a regression (`restored_older_tree_keeps_old_version`). An output tree from an older backup than the history has the base's own earlier deliveries, which I
took for users' files. A file with the hash and the time of a recorded version is now replaced as before, and `TestRestoredBaseReplacesItsOwnOlderDelivery` fails without that. If the backup has
rounded its time, it still causes a `path_conflict`.

## After a restore that has lost deliveries

An ack has no path, so a user's file at a path without a recorded version still looked like a forgotten delivery, as it did with a station that has lost a store. Comparing its times with that of
the restore was first rejected, because a base with an unset clock would keep every forgotten delivery at its path for good.

A second condition needs no clock. A write sets a file's modification and change times together, whereas a delivery gets its station's time and is renamed later. A file whose two times are within 20 ms and
follow the restore is now a user's. Both conditions are needed, because `cp -r` of an old tree also gives equal times. If that copy is made after the base's first start, its forgotten files
cause a `path_conflict`. The rule does not apply to a resend, which must be able to replace a damaged file.

## What remains

A user's file is still moved to `versions/` if it predates the restore, or was moved into place, copied with its time or given another mode since its last write.
`TestForeignFileAtANewPathSurvivesARestoreThatLostDeliveries` shows a file without this evidence, and is expected to fail.

## Tests

`TestRestoredBaseReplacesOnlyFilesThatMayBeForgottenDeliveries` and `TestFileThatWasWrittenInPlaceSinceTheRestoreIsNoForgottenDelivery` fail without the fixes, and `TestConfirmedVersionDoesNotReplaceAForeignFile` has the order of the case
`restored_base_replaces_foreign_files`.
