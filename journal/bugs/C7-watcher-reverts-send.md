# A watcher reverted a sent correction

**Found by.** Entry 2 of the ingest report, by an independent tester (a model).

**How it showed.** A watcher reverted a sent correction.

**Cause.** It compared only with the newest version.

**Fix.** It also compares with the newest version from its own source.

**Cost.** A history scan per superseded file and start.

**Tests.** `TestUnchangedWatchedFileDoesNotRevertSentVersion`.

That fix lost data, and [was replaced](C7-returned-file-deleted.md).
