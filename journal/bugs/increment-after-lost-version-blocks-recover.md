# An increment after a lost version kept `recover` from expiring any file

**Found by.** An independent tester (a model), with the case `increment_after_lost_version_blocks_all_expiries`.

**How it showed.** A station lost its disk, and a relay lost a log's unfinished version. The next increment reached the base. `recover` then said for good of every lost file that another payload "may replace it".

**Cause.** The station took each complete unknown part for a possible replacement until the base reported it. The base reports an increment only after its predecessor's expiry, which only `recover` would have made.

**Fix.** [The fix for orphaned deltas](orphaned-delta-blocks-recover.md) covers it, at no further cost. The base lists the increment as waiting, so it cannot be a replacement.

**Test.** Only the case, which passes with that fix.
