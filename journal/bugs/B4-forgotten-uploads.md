# B4: A kill made uploaded files lost

- **Found:** entry 7 of the uplink report, by an independent tester (a model).
- **Symptom:** `recover` proposed a second delivery of files that the remote had.
- **Cause:** Results were saved only after a later run, and a repeat cannot archive a moved file.
- **Fix:** The result for a removed file is saved before the next run, at the cost of fsyncs for each file. The one run that a crash interrupts stays in doubt.
- **Tests:** `TestMovedFileIsDurablyArchivedBeforeTheNextHook`, `test/cases/uplink/crash_forgets_finished_uploads.py`.
