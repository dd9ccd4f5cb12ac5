# I6: `verify` called intact or moved files changed

- **Found:** entry 6 and 8 of the uplink report, by an independent tester (a model).
- **Symptom:** A version that was superseded during the run, or a moved file whose path became a directory, was `changed`.
- **Cause:** `verify` used an outdated entry, and took a directory for damage.
- **Fix:** After a failure it reads the entry again and repeats the check, so a damaged file is read twice. A change of type means `missing`.
- **Tests:** `TestMovedFileIsMissingAfterItsPathChangesType`, `test/cases/history/verify_races_with_new_version.py`.

## Open: files that a hook of release 0.2.0 has moved

`recover` offers to fetch them again unless it gets `--ignore-missing` (`test/cases/upgrade/recover_reports_files_uploaded_before_upgrade_lost.py`). That release keeps one set, which has both the files
whose hook has succeeded and all that were delivered before a hook was configured. A missing file of the second kind is really lost, and the store cannot tell the two apart. Calling the whole set
uploaded would make `recover` print `done` after a real loss, so I left the false alarm.
