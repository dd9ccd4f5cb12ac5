# A backup lacked the history that an external delivery log had

An independent tester, a model, found it (entry 3 of its report on the operator's tools, case
`operator/backup_copies_store_under_mount_point`). With the store's disk unmounted, the empty store of `init node` showed under
the mount point. `backup` copied it and exited 0, and the restored base took itself for new and repeated a delivery. The tester
also noted that `backup` never verified `index.log`.

The fix of I2 only checked that `index.log` exists. An external `delivery-log/` was neither copied nor compared, so the backup had
one unverified replica.

`backup` now fails if the delivery log has a lineage and the store has none. That alone would miss a store under the mount point
that had run before the move, so it also opens the copied `index.log` together with a temporary copy of the delivery log. That
verifies every record, and repairs or completes the copy; it fails if both may have lost entries. A backup without a lineage gets
one that counts as restored. The cost is one read of the whole history and temporary space for the delivery log. A stale store
under a mount point still gives a backup with stale gossip, but with the whole history.

Tests: `cli.TestBackupHasTheEntriesOfAnExternalDeliveryLog`, `cli.TestBackupRefusesTheStoreUnderAMountPoint`. Two older backup
tests used an empty file as `index.log`, which is now refused, so they create a valid one.
