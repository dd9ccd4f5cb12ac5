# C5: The base deleted edited versions

- **Found:** entry 11 of the uplink report, by an independent tester (a model).
- **Symptom:** `prune` deleted an edit that kept size and time. The operator report showed that the removal of redundant versions deleted any edit.
- **Cause:** Neither hashed the file.
- **Fix:** Both hash it before the deletion, at the cost of one read.
- **Tests:** `TestEditedVersionWithItsOriginalTimeIsNotPruned`, `TestEditedRedundantVersionIsKept`, `test/cases/uplink/prune_deletes_edited_version.py`.
