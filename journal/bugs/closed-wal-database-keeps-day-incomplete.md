# A closed database kept its day incomplete

**Found by.** A tester (a model), with `answers/closed_wal_database_keeps_day_incomplete`.

**How it showed.** The day stayed `incomplete` after the finished database was delivered.

**Cause.** SQLite deletes `-wal` and `-shm` at the close, so no finished version followed their unfinished ones.

**Fix.** They get [empty, finished versions](stale-wal-corrupts-finished-database.md).

**Tests.** `TestDeletedSidecarOfADatabaseGetsAnEmptyVersion`, and the case.
