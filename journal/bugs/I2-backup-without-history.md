# I2: `backup` exited 0 without a history

**Found by** an independent tester (a model): entry 17 of the recovery report.

**Symptom.** With `store` linked to an unmounted disk, the backup had only the key and the settings.

**Cause.** The copy ignores every missing file, because a running base removes some meanwhile.

**Fix.** The backup fails unless the copy has the history's index, and the key and settings if the node directory has those names.
Failing on every dangling link was rejected, because the output directory may be one and is not copied anyway.

**Cost.** A base whose index was deleted must start once, which restores the index, before it can be backed up.

**Tests.** `base.TestBackupFailsIfALinkedDiskIsNotMounted` and `test/cases/recovery/backup_of_unmounted_store_exits_0.py`. The
fixture of the older backup test had no history, and gained one.
