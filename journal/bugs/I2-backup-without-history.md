# I2: `backup` exited 0 without a history

**Found by** an independent tester (a model): entry 17 of the recovery report.

**Symptom.** With `store` linked to an unmounted disk, the backup had only the key and the settings.

**Cause.** The copy ignores every missing file, because a running base removes some meanwhile.

**Fix.** The backup fails unless the copy has the history's index, and the key and settings if the node directory has those names.
Failing on every dangling link was rejected, because the output directory may be one and is not copied anyway.

**Cost.** A base whose index was deleted must start once, which restores the index, before it can be backed up.

**Tests.** `base.TestBackupFailsIfALinkedDiskIsNotMounted` and `test/cases/recovery/backup_of_unmounted_store_exits_0.py`. The
fixture of the older backup test had no history, and gained one.

## A new base that has no history yet

In the simulated history 3016315 at 82af0bb, `backup` refused a new base whose disk had filled before it wrote `index.log`. I kept that refusal. Such a base has no history to copy, an empty store is also what a mount point
looks like, and exit code 0 would let a script rotate out the last backup that has the history. Only the advice was wrong, so the error now also says to start the base. I did not replay the seed.
