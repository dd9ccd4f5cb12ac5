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

**What remains.** A reader can make a checkpoint stop early, and the database then needs its log. A tester (a model) showed that with `database_torn_by_partial_checkpoint`, and
`TestSQLiteDatabaseIsNotAcceptedAfterAPartialCheckpoint` is an expected failure. The counters are the same after a complete checkpoint that more frames have followed. Refusing both would send nothing while queries overlap, and was not built. Other programs give no sign of their transactions, so [no reader can exclude them](C10-C13-H9-limits-of-watching.md).
