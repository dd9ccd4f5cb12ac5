# A short burst of spool damage lost a file

**Found by.** Entry 1 and 6 of the content report, by an independent tester (a model).

**How it showed.** A short burst of spool damage lost a file.

**Cause.** Salvage applied no parity, and the last segment had fewer columns.

**Fix.** Salvage repairs each segment, and the last has 60 columns.

**Cost.** Up to 480 KiB per large spool file.

**Tests.** `TestBurstIsRestoredAtAnyOffset`.

**Rejected or left open.** Padding to a full segment would cost 3.9 MB. Existing files keep their parity.
