# An open log was finished, and a reverted file stayed growing

**Found by.** Entry 16 of the ingest report and entry 9 of the history report, by independent testers (models).

**How it showed.** Under logrotate's `copytruncate`, an empty finished version was delivered while the logger had the file open. A growing file that was replaced by
its delivered version stayed in `growing/` for 7 days, and the hook did not get its acked bytes.

**Cause.** Any program's close made a frame complete, without a lease. The watcher took the reverted file for its newest version, and so told the base nothing.

**Fix.** An empty file, or one whose newest version is unfinished, always gets the lease. A file is a new version if its path has had an increment since the equal one.
The base drops that version as a duplicate, and now takes a duplicate that is newer than a growing file for the end of it.

**Cost.** One more ID for such a revert.

**Tests.** `TestRotatedOpenLogStaysUnfinished`, `TestRevertedGrowingFileIsAbandoned`, and both cases.

**What remains.** A logger that closes its file and pauses for longer than `settle_time` gets a finished version of a part (`TestPausedLogIsNotDeliveredAsFinished`, an expected
failure). Until its next write, that file equals a finished one in every respect, so no fix is possible other than never finishing any file.
