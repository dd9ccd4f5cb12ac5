# Mapped writes on tmpfs were mixed or never sent

**Found by.** Entry 8 and 9 of the ingest report, by an independent tester (a model).

**How it showed.** Mapped writes on tmpfs were mixed or never sent.

**Cause.** They change no time.

**Fix.** Inputs there are frozen, and watched files are compared periodically.

**Cost.** More reads.

**Tests.** `TestMappedWriteOnTmpfsIsAccepted`.

**Rejected or left open.** An overlay on tmpfs is not detected.
