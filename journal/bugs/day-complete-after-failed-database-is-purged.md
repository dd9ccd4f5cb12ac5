# A day was complete after a failed database was deleted

**Found by.** A tester (a model), with `answers/day_complete_after_failed_database_is_purged`.

**How it showed.** A database with a partial checkpoint was listed as `failed` and deleted. Its day became `complete`.

**Cause.** `isRefused` excludes files with torn copies, and a partial checkpoint counts as one.

**Fix.** Such a file is reported like a [lost growing file](day-complete-after-growing-file-is-lost.md). Widening `isRefused` would also report the checkpoint that repairs the database, as an overwrite.

**What remains.** The count of torn copies is not saved, so a deletion while the daemon is stopped is not reported.

**Tests.** `TestDeletionOfADatabaseWithAPartialCheckpointIsReported`.
