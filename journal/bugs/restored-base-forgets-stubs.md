# A restored base takes the stubs of its hook for edited files (open)

**Found by.** An independent tester (a model), with the case `restored_base_forgets_stubs`.

**How it showed.** After a restore from a complete backup and a copy of the output tree, `verify` called a stub changed, and its next version got `path_conflict`.

**Cause.** [The markers of stubs](stub-blocks-later-versions.md) were only in the work directory, among the contents that `courier backup` leaves out.

**Tried and undone.** I wrote each marker beside `index.log` too. Another tester, a model, showed that this takes an inode of the store's disk for each delivery, until `push` and `request resend` fail
(`stub_markers_exhaust_store_inodes`). That needs no fault, so it is worse than this bug, which keeps both versions and warns.

**Left to try.** One log of the markers beside each replica of the history. Including `stubs/` in the backup would miss a work directory outside the node directory.
