# I6: `verify` called intact or moved files changed

- **Found:** entry 6 and 8 of the uplink report, by an independent tester (a model).
- **Symptom:** A version that was superseded during the run, or a moved file whose path became a directory, was `changed`.
- **Cause:** `verify` used an outdated entry, and took a directory for damage.
- **Fix:** After a failure it reads the entry again and repeats the check, so a damaged file is read twice. A change of type means `missing`. `checksums` still lists such a moved file.
- **Tests:** `TestMovedFileIsMissingAfterItsPathChangesType`, `test/cases/history/verify_races_with_new_version.py`.
