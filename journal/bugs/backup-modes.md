# A restore left the key public, or the delivered files unreadable

An independent tester, a model, found it (entry 13 and entry 8 of its report on the operator's tools, case
`operator/backup_on_exfat_exposes_key` and `operator/restore_makes_output_unreadable`). After a backup to exFAT and `cp -a`, every
restored file had mode 0777. After a backup to any other disk, the node directory had mode 0700, so its group could not reach the
default output tree.

`cp -a` keeps the modes of the backup, and those were invented by the mount or by `backup`. Each copied directory now gets its
original's mode once it is complete, independent of the umask. `recover` takes a key that every user can read as evidence of
invented modes: it makes the key, the settings and the store private, and removes others' write permission from the tree if the
key had it. A key with mode 0640 is taken as deliberate. `backup` says when its destination has no permissions.

Earlier backups keep mode 0700, because nothing records the original's. Tests: `cli.TestRecoverRestrictsTheModesOfABackupFromFAT`,
`cli.TestBackupKeepsTheLinkToTheOutputDiskAndTheDirectoryMode`.
