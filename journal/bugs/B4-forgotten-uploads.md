# B4: A kill made uploaded files lost

- **Found:** entry 7 of the uplink report, by an independent tester (a model).
- **Symptom:** `recover` proposed a second delivery of files that the remote had.
- **Cause:** Results were saved only after a later run, and a repeat cannot archive a moved file.
- **Fix:** The result for a removed file is saved before the next run, at the cost of fsyncs for each file. The one run that a crash interrupts stays in doubt.
- **Tests:** `TestMovedFileIsDurablyArchivedBeforeTheNextHook`, `test/cases/uplink/crash_forgets_finished_uploads.py`.

## What was left

The result for a file that the hook left in place still waited for the end of the next run, which can take hours. If another program took the file and the base
then crashed, it was lost by the same path. The base now saves earlier results one second into the next run (`TestResultIsSavedDuringTheNextLongRun`).

A tester's run of `history_check.py` with seed 505 had left 50 files unarchived. With these changes and those for B6 and B7, one run of that seed left one, which was the run that a kill of the base had interrupted. I
did not trace the 50.

The run that a crash interrupts after the hook has deleted the file stays in doubt. The base cannot tell that from a deletion by another program, so the station keeps
its copy and `recover` offers a resend. A private second link would allow a repeat, but I did not build it: `gzip` and other programs refuse a file with two links.
