# A hung share stopped other files

**Found by.** Entry 3 and 4 of the ingest report, by an independent tester (a model).

**How it showed.** A hung share stopped other files.

**Cause.** Hung reads kept the shared streams, and `send` had no timeout.

**Fix.** A stalled acceptance releases them, and restarts when its read returns.

**Cost.** Up to two repeated copies.

**Tests.** `TestHungSourcesDelayNoOtherFile`.

**Rejected or left open.** test/cases/ingest/send_from_hung_share_blocks_station.py still fails: the station does not exit in 15
s. The cause is not traced.
