# `checksums` exported an outdated list after a restore

An independent tester (a model) restored a base from a backup that lacked two deliveries (the operator report). `checksums` exited 0 with a list that omitted one file and had the old hash
of another, so `sha256sum -c` accepted an incomplete copy of the tree. `verify` reported the unrecorded deliveries, and `checksums` never asked for them.

It now prints the list and then fails under the same condition as `verify`, until the operator accepts the incomplete history in `recover`.

Tests: `TestChecksumsFailWhileTheHistoryLacksDeliveries`, `test/cases/operator/checksums_omit_files_after_restore.py`.
