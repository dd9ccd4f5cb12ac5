# `send ../FILE` accepted another file

**Found by.** Entry 1 of the ingest report, by an independent tester (a model).

**How it showed.** `send ../FILE` accepted another file.

**Cause.** `..` was removed before links were resolved.

**Fix.** It is resolved as by the kernel.

**Cost.** None.

**Tests.** `TestSourcesAreResolvedLikeTheKernelDoes`.
