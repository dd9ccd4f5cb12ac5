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

**Fix.** Waiting would send nothing while queries overlap. But the database has no page from a frame beyond the count of attempted ones, and the log still has every frame up to it. The copy therefore takes the newest such frame of
each page that may not have been copied, which gives exactly the state after that commit. This needs no guess about whether a checkpoint is running, limited or only reported after a recovery. The log is read between
the two reads of the database, and the salt of the index must be the same afterwards.

**Trap.** The last page is often one of the skipped, so the copy is longer than its source. The next scan would take that for a truncation and send the database whole, so it compares with the size that the source had.

**Cost.** Such a copy has bytes that the source never had at one instant. Each attempt reads 24 bytes for each frame. The differing pages stay in memory, and above 32 MiB of them the file is refused as still changing.

**Tests.** `TestCopyOfADatabaseCompletesItsCheckpoint`, `TestCompletedCheckpointIsNotTakenForATruncation` and the case. The first replaces an expected failure that asked for a refusal.

**What remains.** With `locking_mode = EXCLUSIVE` the index is in the writer's memory, so its checkpoints cannot be seen. Other programs give no sign of their transactions, so [no reader can exclude them](C10-C13-H9-limits-of-watching.md).
