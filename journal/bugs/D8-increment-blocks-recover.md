# An unusable increment kept `recover` from finishing

**Found by.** Entry 8 of the record report, by an independent tester (a model). Under load it blocked 50 files.

**How it showed.** A station lost its store. A later increment of a log survived on a relay, and an earlier one did not. `recover` said of every lost file that "other nodes have enough pieces of a payload that may replace it",
and never offered `expire`.

**Cause.** Only the base can read what a part is. The station took every complete unknown part for a possible replacement of every unknown file, and expired no part while an unknown file remained. Each waited for the other.

**Fix.** A part that the base has reported is an increment, or replaces an expired version, so it no longer counts as a replacement. The base reports a waiting increment only after the expiry of its predecessor, or after a
later delivery of the path. The station therefore also expires a part that `recover`'s query has shown to be incomplete, although files are still lost. No version can use it.

**Trap.** A version whose payload was replaced is listed only while some unknown part exists. Expiring an incomplete replacement would have removed the lost file from every list, so no part is expired in this way while there is such a version.

**Cost.** If the log's source is gone, `recover` needs about two more round trips.

**Tests.** `TestOrphanedIncrementDoesNotKeepALostFileRecoverable`, and the tester's `orphaned_increment_blocks_station_recovery`.
