# K3: one name that exFAT rejects blocked all later pushes

**Found by.** An independent tester (a model): entry 20 of the upgrade report.

**How it showed.** After a push of `calibration-12:00.csv`, a USB disk never applied or acked a push again, even after that one was expired.

**Cause.** The node records an install before it renames the staged files, and retried a failed rename for ever.

**Fix.** An error that refuses the name ends the install, and the push is reported as `failed`. Its earlier files stay in the inbox, without a hook.
A trial creation of each name before the install was rejected, because it would not release the disks that are already stuck.

**Tests.** `TestRejectedNameBlocksNoLaterPush`; test/cases/upgrade/unwritable_name_blocks_disk_pushes.py.
