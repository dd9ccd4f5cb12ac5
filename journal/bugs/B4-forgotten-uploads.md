# B4: A kill made uploaded files lost

- **Found:** entry 7 of the uplink report, by an independent tester (a model).
- **Symptom:** `recover` proposed a second delivery of files that the remote had.
- **Cause:** Results were saved only after a later run, and a repeat cannot archive a moved file.
- **Fix:** The result for a removed file is saved before the next run, at the cost of fsyncs for each file.
- **Tests:** `TestMovedFileIsDurablyArchivedBeforeTheNextHook`, `test/cases/uplink/crash_forgets_finished_uploads.py`.

## What was left

The result for a file that the hook left in place still waited for the end of the next run, which can take hours. If another program took the file and the base
then crashed, it was lost by the same path. The base now saves earlier results one second into the next run (`TestResultIsSavedDuringTheNextLongRun`).

A tester's run of `history_check.py` with seed 505 had left 50 files unarchived. With these changes and those for B6 and B7, one run of that seed left one, which was the run that a kill of the base had interrupted. I
did not trace the 50.

## The interrupted run

A run that was interrupted after the hook had deleted its file stayed in doubt, because the base cannot tell that from a deletion by another program. A tester, a model, then showed that
a clean shutdown suffices (entry 1 of its report on hooks, `shutdown_discards_successful_hook`), in 6 of 15 restarts. The hook ran on while the watchdog listed the processes, and
`exec.Cmd.Wait` turned its status 0 into the error of the context. I let status 0 always count, and undid that after another tester's lead: systemd sent `SIGTERM` to the hook as well, and a
handler that exits with 0 would archive a file without an upload (`TestStatusZeroAfterACancellationIsNoSuccess`). Such a run is repeated like any other interrupted one, and the unit now has `KillMode=mixed`.

| Option for a run without a result | Outcome |
| --- | --- |
| Record the start, and take an absent file for uploaded | Rejected. `gzip FILE && upload FILE.gz` deletes first, and the station would free its copy. |
| A second link | Rejected. `gzip` and other programs refuse a file with two links. |
| A receipt that the hook writes | Rejected. It helps only the packaged hook. |
| **A copy, with which the run is repeated** | Chosen. The result is then a real one. |

The base copies a file until a run has left its file in place, and always once a run has removed one. This costs a deleting hook one more write of each file and three fsyncs. It skips the
copy after a failed run, or the retries of a long outage would write gigabytes each minute. `TestInterruptedHookThatHasDeletedItsFileRunsAgainForACopy` fails without the fix.

At first the copy also outlived a run that had simply failed. Whether a deleted file counted as lost then depended on whether it was deleted during the first run, and
`TestFileLostWhileItsHookFailsIsListed` failed on a loaded machine. Only a run that is killed now keeps its copy. A tester, a model, also found that the copy was announced as current after its
directory had become a file, because nothing displaces an absent file. The base now asks the history (`TestUploadCopyOfADisplacedFileIsNotCurrent`).

Later fixes cover most interrupted runs that [had no copy](shutdown-after-failed-hook-run.md) or have [left a stub](stub-blocks-later-versions.md).

A later tester, a model, killed only the child of a shell hook, after it had taken the file. The shell exited with 137, which did not count as an interruption, so the base deleted its
upload copy. A status above 128 now counts as one (`TestHookWhoseChildIsKilledKeepsItsCopy`, `uplink/failed_hook_discards_upload_copy`).
