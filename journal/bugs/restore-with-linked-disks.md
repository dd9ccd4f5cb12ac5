# Backup and recovery mishandled links to other disks

An independent tester, a model, found it (entry 7 and entry 9 of its report on the operator's tools, case
`operator/restore_drops_link_to_output_disk` and `operator/recover_fails_with_linked_store`). A link to the output disk became a
directory in the backup, so the restored base delivered to its system disk. A link to a replaced store disk made `new-store` and
`init store` fail for ever with "file exists".

`backup` followed every link, for the sake of a linked store. It now keeps a link that leads to the output or work directory and
not to the store. The history is not lost by that, because the backup merges the delivery log into its index. `--salvage` skips a
directory that both node directories reach through such a link, which it would otherwise have moved onto itself. `InitializeStore`
creates the missing target of a link, and the runbook says how to copy a linked store.

A backup of such a base to FAT now fails, because the link cannot be stored. Tests:
`cli.TestBackupKeepsTheLinkToTheOutputDiskAndTheDirectoryMode`, `cli.TestRecoverCreatesTheTargetOfALinkedStore`.
