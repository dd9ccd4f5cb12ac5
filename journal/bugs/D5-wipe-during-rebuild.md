# D5: a retired relay was "safe to wipe" during an index rebuild

**Found by.** An independent tester (a model): entry 15 of the custody report, 1 of the answers report and 21 of the upgrade
report.

**Symptom.** `retired_empty`, and `wait --until delivered` exited 0, with undelivered pieces on the disk.

**Cause.** Both counted only the indexed files.

**Fix.** Both also require that no rebuild runs and no piece is a suspect. A rebuild counts until its last pieces have been
reported.

**Tests.** test/cases/custody/retired_relay_safe_to_wipe_during_rebuild.py. There is no Go test.
