# `recover` expired an intact file after a short disk outage

**Found by** an independent tester (a model): entry 2 of the load report.

**Symptom.** After a disk outage of two seconds an intact file was `source-lost` until the store's next retry. `recover` listed it as
lost, and its step `expire` deleted the only copy.

**Cause.** `recover` took the state `source-lost` for final. The store also uses it for a read that it will repeat, for damage that it
has not tried to salvage yet, and for a failed replacement.

**Fix.** A file can be unrecoverable only if its spool file was absent at the start, or is damaged and has failed its salvage. While a
spool file cannot be identified, no unknown file is unrecoverable either, because it may be in there.

**Cost.** A file behind a permanent read error keeps `recover` unfinished until the operator runs `courier expire`. The station cannot
tell that error from a long outage.

**Tests.** `TestUnreadableFileIsNotUnrecoverable` and the case `recover_expires_file_after_transient_read_error`. The case alone would
prove little, since the two rounds of queries of D1 already outlast its outage.
