# A watch delivered and deleted the private key

**Found by.** Entry 5 of the ingest report, by an independent tester (a model).

**How it showed.** A watch delivered and deleted the private key.

**Cause.** The root was not compared with the excluded directories.

**Fix.** Scans, `config check` and `send` refuse the node directory and the store.

**Cost.** Such a watch must move to a subdirectory.

**Tests.** `TestOwnDirectoriesAreNeverWatched`.
