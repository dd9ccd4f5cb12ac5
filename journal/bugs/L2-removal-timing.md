# Sources were removed too early, or never

**Found by.** Entries 13, 14 and 22 of the ingest report, by an independent tester (a model).

**How it showed.** Under nested watches a large source was never deleted, and was read without end. At a station whose runs were shorter than
`settle_time`, nothing was deleted. At one that started in 1970, setting the clock ended a `remove_after` of 30 days at once.

**Cause.** Each watcher knew only its own removals, so the outer one reversed those of the inner one as if a crash had left them. A watcher
forgets an accepted file, and waited another settle time, which it did not save, when the ack came. The grace period subtracted two readings of the wall clock.

**Fix.** The watchers of a station share their removals, by the directory's inode and the name, so that links make no difference. A file
whose fingerprint is verified has settled already. The watcher compares the wall clock with the uptime, and when it steps forward by over a sixteenth of
`remove_after`, it moves the start of each grace period that began in this run before the step. A start before 2025 is moved to the moment at which the clock is
first found set. Only the corrected files get a record in the state file.

**Cost.** A source is removed at the first scan after its ack, one `settle_time` earlier than before. A suspend counts as a step, once for each file.

**Tests.** `TestNestedWatchLeavesARemovalAlone`, `TestRemovalNeedsNoSecondSettleTime`, `TestSettingTheClockDoesNotEndTheGracePeriod`, and the three cases.

**Rejected.** The report proposed to require `remove_after` of the watcher's own time too. Without a real-time clock that time counts only the
uptime, so a station that runs 5% of the day would keep its sources for 600 days instead of 30 and fill its disk. It also credits up to 30 days of
downtime when a run that began in 1970 is followed by one with the right time. A list of steps without a record for each file fails at
a station that starts in 1970 every day, because all its early times are equal.

**What remains.** A clock that is behind, but after 2024, for a whole run and is corrected later shortens the grace period by its error. No node can tell that from downtime.

**A later fault.** A second tester (a model) found that a clock which was 19 years ahead for a few scans left a corrected start in 2046, so the source stayed for ever. I had assumed that a forward
step is always a correction. A corrected start that lies in the future of a set clock is now dropped (`TestClockThatWasBrieflyAheadDoesNotKeepASource`).
