# A restored base took the stubs of its hook for edited files

**Found by.** An independent tester (a model), with the case `restored_base_forgets_stubs`.

**How it showed.** After a restore from a complete backup and a copy of the output tree, `verify` called a stub changed, and its next version got `path_conflict`.

**Cause.** [The markers of stubs](stub-blocks-later-versions.md) were only in the work directory, among the contents that `courier backup` leaves out.

**Tried and undone.** I wrote each marker beside `index.log` too. Another tester, a model, showed that this takes an inode of the store's disk for each delivery, until `push` and `request resend` fail
(`stub_markers_exhaust_store_inodes`). That needs no fault, so it is worse than this bug, which keeps both versions and warns.

**Fix.** The markers are records of one log, `stubs.log`, beside each replica of the history. A start merges the two, so either disk or a backup restores them. Including `stubs/` in the backup
would have missed a work directory outside the node directory, and would still have taken an inode of the output disk for each stub. No release wrote that directory, so the base does not read it.

A marker had the size and the time of its stub, so a tree that is copied back without its times would have shown the same bug. It now has a checksum of a link's target or of a small stub's content.
The base reads a stub only if its file has a marker: a read during the run would look like an upload of the stub.

My first version of that had a bug, which I found by reading it again. The stubs of two versions are often equal. After a restore that had forgotten the second version, the base took its stub for that of the first,
whose name in `versions/` was taken, and the next version conflicted. A file at the path is now no stub of a version that already has a file in `versions/` (`TestEqualStubOfAForgottenVersionIsReplaced`).

**Cost.** 16 bytes of memory for each stub, or 58 MB for a year of 10,000 stubs a day, and a start reads both logs. These numbers are calculated, not measured. Other hooks pay nothing.
A stub that is newer than the backup still has no marker if the output disk's log is lost too.

**Tests.** `TestStubSurvivesTheLossOfEitherReplicaAndOfItsTime`, and the case. Its control copied `stubs/`, and now has a hook that deletes its file.
