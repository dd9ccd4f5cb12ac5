# A checkpoint on a full disk tore a delivered database

**Found by.** A tester (a model), with `content/full_disk_checkpoint_tears_watched_database`.

**How it showed.** The instrument's disk filled during a checkpoint, and the settled database was delivered malformed.

**Cause.** A copied count of 0 was taken for a recovery, but every restart of the log resets it.

**Fix.** A database that is shorter than the page count in its header is compared with its log in any case. Comparing every settled one would [refuse intact databases](intact-recovered-database-is-refused.md).

**What remains.** A checkpoint that fails without leaving the file too short, as may happen on a copy-on-write disk, is still [taken for a recovery](C10-sqlite-commit.md).

**Tests.** `TestSettledDatabaseIsNotAcceptedIfACheckpointCouldNotExtendIt`.
