# A lost version was not restored from a source that had grown

**Found by.** Entry 8 of the content report, by an independent tester (a model), and a review of the documents' history.

**How it showed.** A log's spool file was lost and the log grew. The longer version was delivered, but the first stayed `source-lost` and `wait` never succeeded.

**Cause.** Only an offer with the same size and time restored a copy, and a watcher offers only the present content.

**Fix.** The review of deltas tries the start of the source for each lost version that is not the newest of its path, and again every hour. The result has the version's
ID and position, or the attempt fails. It runs in the background because the damage may be found long after the later version was accepted.

**Cost.** One read an hour for each such version whose source has other bytes.

**Tests.** `TestLostVersionIsRestoredFromItsGrownSource` and `content/appended_source_does_not_restore_lost_version`.

**Rejected.** A replacement, as for an unusable delta, would expire the pieces that relays have of a whole file. Sending an older lost version still makes it the newest:
the same command is how one reverts, and the station cannot tell the two apart. To repair without reverting, put the bytes back at the unwatched path from which they were sent.

`TestRepairOfAnOlderVersionLeavesTheNewestInPlace` is an expected failure for that. It makes the same calls as `TestRevertToALostVersionRestoresItAndTakesThePath` and expects the opposite, so no rule passes both.
If only `--again` reverted, the result of a plain `send` would depend on damage of which its user may not know.
