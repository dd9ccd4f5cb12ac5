# B6: A file that was briefly missing was never archived

An independent tester (a model) moved a directory out of the output tree during an outage and moved it back (entry 15 of the uplink report). The hook had run once
with `COURIER_IS_MISSING=true`, and never ran again. The base warned `backlog_lost`, while `recover` found the file intact and printed `done`. A file that release 0.2.0
announced during a rollback ended in the same state (entry 13 of the upgrade report), as did one that was damaged and then repaired.

The cause was that one set meant both "the hook has run" and "nothing is left to do". Now the notifier examines the files that are notified and neither archived nor
exempt, at the start and every 30 s, and makes each pending again that has its hash. It examines at most 1,000 a second, and hashes a damaged file once for each of its states.
A file that the hook had missed while it was unconfirmed needed a second change, or it would have been found and skipped for ever.

After a rollback, the hook runs a second time for each file that is still there. One that the old release's hook moved away stays unarchived, since nothing records its upload.

Tests: `TestFileIsArchivedOnceItIsIntactAgain`, `TestFileThatAnOlderReleaseAnnouncedIsArchived`, `test/cases/uplink/returned_file_is_never_archived.py`,
`test/cases/upgrade/base_rollback_reports_archived_files_lost.py`.
