# The runbook nested a backup in a node directory that is a mount point

**Found by** an independent tester (a model): `restore_misses_node_directory_that_is_mount_point` in the service report. After the
runbook's restore, `recover` found no key and asked for a new one.

**Cause.** `mv` cannot rename a mount point, and `cp -a` then created `NODE/backup`.

**Fix.** The block uses `cp -aT`. That alone would merge the backup into a damaged node, so it copies only if `NODE` is absent or
has nothing but `lost+found`. It does not move a mounted disk's contents itself, because they could fill the parent's disk.
The cost is one more step for an operator who reuses that disk.

**Tests.** The case of that name. `TestRunbook` runs the block on plain directories.
