# C10: A snapshot fell inside an SQLite commit

**Found by.** Entry 6 of a review of the journal, by a model.

**How it showed.** A capture had to stay valid for 16 ms, and for less at each retry. A writer that a slow card or the scheduler stops for longer inside a commit was captured with half of its pages, and without its journal.

**Cause.** Silence stood in for the end of a transaction.

**Fix.** For a file with SQLite's header and a known writer, the instant is now one at which the files beside it show no write in progress. The check lies between the two reads of every block, and the size must be the same after it.
A rollback journal gets its magic just before the database is written, so the magic means "wait". The index of a write-ahead log counts the frames that a checkpoint has begun and finished. After 0.4 s of waiting, the file counts as still changing.

**Traps.** With `synchronous = OFF` the magic is there for the whole transaction, and a logger that begins the next one at once would never be sent. Such a journal is therefore compared with the database, and counts only if a rollback
would change it. After a recovery the index reports a checkpoint until the next one, so it is ignored for a file that has settled. The journal of a crashed writer stays for ever, so a file without a writer is not checked, and its
journal travels beside it. Asking for SQLite's locks would stop every program that uses `locking_mode = EXCLUSIVE`.

**Cost.** A database gets no version or increment while a large transaction has spilled pages into it.

**Tests.** `TestSQLiteDatabaseIsNotAcceptedInsideACommit`, with constructed journals.

## A partial checkpoint

**Found by.** A tester (a model), with `database_torn_by_partial_checkpoint`. The delivered database failed `integrity_check`.

**Cause.** A reader makes a checkpoint stop at an earlier commit, and SQLite then skips every page that also has a later frame. The two counters are equal, as they are after a complete checkpoint that more frames have followed.
`send` and settled files did not look at the index at all, so they were also copied inside a checkpoint that had paused.

**First attempt, undone.** Waiting would send nothing while queries overlap. But the database has no page from a frame beyond the count of attempted ones, and the log still has every frame up to it. The copy therefore takes the newest such frame of
each page that may not have been copied, which gives exactly the state after that commit. This needs no guess about whether a checkpoint is running, limited or only reported after a recovery. The log is read between
the two reads of the database, and the salt of the index must be the same afterwards.

**Trap.** The last page is often one of the skipped, so the copy is longer than its source. The next scan would take that for a truncation and send the database whole, so it compares with the size that the source had.

**Cost.** Such a copy has bytes that the source never had at one instant. Each attempt reads 24 bytes for each frame. The differing pages stay in memory, and above 32 MiB of them the file is refused as still changing.

**Why it was undone.** A tester (a model) found three regressions. A checkpoint also skips the pages beyond the newest size, so the copy of an intact database that had shrunk got zeros there. A recovery counts all frames as
attempted, so an idle database with over 32 MiB of log was never accepted, and was read at every scan. And an expired version no longer equalled its source, so it was accepted again. By reading, a lost version could not be
restored from its source either. The wrong guess was that only the truncation check assumes that a version has its source's bytes.

**Fix.** A copy has the source's bytes or is refused. The station compares the attempted frames with the database, and accepts it if it is in the state before the log or after any of its commits. The counters alone
would also refuse an intact database whose checkpoint skipped every page. A watch retries with a doubling delay and lists the file as `failed` from the third attempt (`TestSettledDatabaseWithAPartialCheckpointIsRetriedWithADelay`).

**Cost.** A database whose every checkpoint is partial gets no version meanwhile, so `database_torn_by_partial_checkpoint`, which waits for one, fails again. Each attempt reads the attempted part of the log.
A frame that rewrites a page with its old bytes looks copied, and can get an intact database refused. A settled database with no frame counted as copied is therefore taken for recovered and accepted, although a crash inside
a checkpoint may have torn it (`TestSettledDatabaseIsNotAcceptedAfterAnInterruptedCheckpoint`, an expected failure).

**Tests.** `TestDatabaseIsCopiedUnchangedUnlessItsCheckpointIsPartial` and `TestDatabaseIsNotSentInsideItsFirstCheckpoint`.

**What remains.** With `locking_mode = EXCLUSIVE` the index is in the writer's memory, so its checkpoints cannot be seen. Other programs give no sign of their transactions, so [no reader can exclude them](C10-C13-H9-limits-of-watching.md).
