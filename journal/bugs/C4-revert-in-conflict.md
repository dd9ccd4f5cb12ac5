# C4: A revert that met a conflict was not stored

- **Found:** entry 17 of the uplink report, by an independent tester (a model).
- **Symptom:** The newest version was acked and existed nowhere at the base.
- **Cause:** Any earlier copy made it a duplicate, even a pruned one.
- **Fix:** Only the latest version or a kept conflict does. The row "A, B, A" of `TestEveryDecision` asserted the bug, and now expects a conflict.
- **Tests:** `TestEditedOccupantDoesNotDiscardARevert`, `test/cases/uplink/reverted_version_in_conflict_is_lost.py`.
