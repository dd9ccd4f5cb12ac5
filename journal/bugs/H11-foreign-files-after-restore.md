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
took for users' files. A file with the hash and the time of a recorded version is now replaced as before, and `TestRestoredBaseReplacesItsOwnOlderDelivery` fails without that.

## What remains

After a restore that has lost deliveries, or with a station that has lost a store, a user's file at a path without a recorded version is still moved to `versions/`. An ack
has no path, so it looks like a forgotten delivery. Comparing its times with that of the restore was rejected, because a base with an unset clock would then
keep every forgotten delivery at its path for good. `TestForeignFileAtANewPathSurvivesARestoreThatLostDeliveries` shows this, and is expected to fail.

The base cannot decide this from what it has. Whether the forgotten ID had this path and the tree was copied back late, or had another path and a user wrote the file, it sees the same ack, version list and file.
A list of the unknown files at the time of the restore fails for the same late copy. Like [B11](B11-hook-for-unrecorded-delivery.md), a fix needs a station that returns the paths and hashes of the lost entries.

## Tests

`TestRestoredBaseReplacesOnlyFilesThatMayBeForgottenDeliveries` fails without the fix, and `TestConfirmedVersionDoesNotReplaceAForeignFile` has the order of the case
`restored_base_replaces_foreign_files`.

## A second attempt, undone

A write sets a file's modification and change times together, whereas a delivery gets its station's time. I therefore took a file for a user's if its two times were
within 20 ms and followed the restore. A tester, a model, showed that a tree which is copied back with `cp -r` after the base's start then keeps its old versions at their paths
(`uplink/tree_copied_after_restore_keeps_old_version`). `TestBaseReportsAndFetchesDeliveriesThatItsHistoryLacks`, which rescues such a file, also failed once with a path conflict.
An old version that stays current is worse than a user's file that moves to `versions/`, so the rule is gone.

That tester's first script fails without the rule too. A recorded version that is copied back without its time counted as a user's file, so the next version got a `path_conflict`
(`uplink/older_tree_copied_without_times_keeps_old_version`).

## A recorded version without its time

The history's index finds content only by path, time and hash together. If that lookup fails, the base now scans the history for a version of the path with the file's hash, or with that file as its stub.
A new index was not worth a change of the tables' format for this rare case. The scan runs only at a restored base, once for each delivery that finds an unknown file in its way, and delays other deliveries for that time.
A user who has put an old version back on purpose finds it in `versions/`. `TestRestoredBaseReplacesAnOlderDeliveryThatHasLostItsTime` fails without the fix.

**Since the [import](../restore-by-import.md).** The rows show which paths can have a forgotten delivery. The tests above are no longer expected to fail.
