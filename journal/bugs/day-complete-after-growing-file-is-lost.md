# A day was complete after its growing file was lost

**Found by.** A tester (a model), with `answers/day_complete_after_growing_file_is_lost`.

**How it showed.** A watched log grew for 6 hours and was deleted or truncated. The base called the day `complete`.

**Cause.** Only refused files were reported as missed.

**Fix.** A file that has grown unaccepted for an hour is also reported if it is deleted or loses over half its size, unless it was renamed or copied within the watch.
Reporting every deletion would count temporary files, and reporting every overwrite would count the edits of a database.

**Cost.** A scratch file that grows for an hour, or a log that is compressed and deleted before it settles, keeps its days `incomplete`.

**What remains.** Shorter growth, a smaller truncation and a deletion while the daemon is stopped leave the day `complete`.

**Tests.** `TestLossOfAGrowingFileIsReportedUnlessItWasTemporary`.
