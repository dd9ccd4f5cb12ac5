# A test took the catalogue for the piece

**Found by.** Repeated runs of the suite on two cores: `TestBaseKeepsACleanTreeOnASeparateDisk` failed in 2 of 8.

**How it showed.** The base listed the postponed file as waiting at the station, without the advice to mount the disk.

**Cause.** The test waited for one pending file and for `delivery_blocked`. The catalogue alone makes a file pending, and the missing directory alone raises the warning,
so the listing could precede the piece. The base's answer was right. The first guess was the [pacing of catalogues](catalogue-starves-payload.md).
By the code the race does not need it, but the old test passed 30 of 30 runs once the pacing was undone, so it may have made the race likelier.

**Fix.** The test also waits until the listing shows the failed delivery. Its assertions and its timeout are unchanged.
