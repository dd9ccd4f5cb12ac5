# A restored base took the stubs of its hook for edited files

**Found by.** An independent tester (a model), with the case `restored_base_forgets_stubs`.

**How it showed.** After a restore from a complete backup and a copy of the output tree, `verify` called a stub changed, and its next version got `path_conflict`.

**Cause.** [The markers of stubs](stub-blocks-later-versions.md) were only in the work directory, among the contents that `courier backup` leaves out.

**Fix.** Each marker is also written beside `index.log`, and either one counts. Moving them there would lose them with the store's disk. Including `stubs/` in the backup would miss a work directory outside the node directory.

**Cost.** A second empty, synced file for each stub. Stubs that are newer than the backup are still unknown if both disks are lost.

**Tests.** `TestStubIsRecognizedFromEitherDisk` and the case.
