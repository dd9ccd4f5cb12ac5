# An obsolete write-ahead log corrupted a delivered database

**Found by.** A tester (a model), with `content/stale_wal_corrupts_finished_database`.

**How it showed.** The base kept `log.db-wal` beside the finished `log.db`. The first program that opened the database replayed that log over it.

**Cause.** A watch sends sidecars, and no deletion travels.

**Fix.** Before a watch accepts a database, it accepts an empty, finished version of each accepted sidecar that is gone. Ignoring sidecars would withhold the commits of a crashed or idle writer.
A finished sidecar under `remove_when` is exempt, because the station itself may have deleted it.

**Cost.** Three more lookups for each accepted watched file, and empty files at the base that the source directory lacks.

**What remains.** The database and its log are separate files. They can be of different instants while the writer has a log, or until both have arrived.

**Tests.** `TestDeletedSidecarOfADatabaseGetsAnEmptyVersion`.
