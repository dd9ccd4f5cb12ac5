# A station on exFAT did not notice its restore

An independent tester, a model, found it (entry 5 of its report on the operator's tools, case
`operator/restored_station_on_exfat_drops_revert`). After the runbook's restore, `send` answered a revert with the old ID and
`delivered`, and the base kept the wrong version.

FAT has no stable inode numbers, so a self-identifying file stores zeros, which every copy matches. exfat-fuse reports no birth
time either. Treating every file on FAT as a copy would make each reboot a restore, and was rejected. Instead `recover`, which the
runbook always runs on the stopped node, takes a store on FAT for restored, as with `--disk-image`.

The cost is one needless catch-up if `recover` runs on such a stopped node that was not restored. A copy that is started without
`recover` remains like a disk image: only a peer reveals it.

Test: `cli.TestRecoverTakesAStoreOnFATForRestored`, which needs `COURIER_TEST_FAT`. It was run on exfat-fuse, and not on the
kernel's drivers.
