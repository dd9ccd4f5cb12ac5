# A database with a journal in memory is copied inside a transaction

**Found by.** A tester (a model), with `content/database_with_memory_journal_is_torn`.

**How it showed.** `send` accepted a database into which an open transaction had spilled pages.

**Cause.** `waitForCommit` reads only sidecars, and this mode has none.

**Open.** No fix was implemented. The only sign is SQLite's exclusive lock, which a program with `locking_mode = EXCLUSIVE` holds for as long as it runs. Waiting for it would withhold every such database.

**Tests.** The case is an expected failure.
