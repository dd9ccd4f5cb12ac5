# J2, J3: days were complete after a removed watch, a kill, or without a coverage

These were left by the [earlier fixes](J3-coverage-gaps.md) of entries 8 to 14 of the answers report, whose tester is a model.

**A removed watch.** Only a running watcher reported its refusals, so an `unwatch` or a new prefix made their days complete. Its state file still had them, but under a hash of the prefix. The station now records
each prefix with its directory, and reads the refusals of those that it no longer watches. They count until the newest version of the path has their time and size, under the old prefix or that of a present watch.
Turning them into permanent counts was simpler, but a pushed `unwatch` that is rolled back would have spoiled those days for good.

**A kill.** A refusal was saved by the next scan, up to 5 minutes later in a large tree. It is now saved at once. Reading showed a second window: a scan durably forgot a deleted refusal up to a second before
the station saved its date. The date is now saved first, so a kill can at worst count a file twice.

**No coverage.** For a station of release 0.3.0 the base took the time of its profile for proof, although such a station reports neither deleted refusals nor unreadable subdirectories. The same held for any
station whose profile arrived before its first exceptions, and a rollback hid the gaps that the base had stored. A day that no coverage includes is now `unknown`.

**Cost.** Between the upgrade of the base and that of its last station, days are `unknown`, except under `--station`. The station's first report then covers all earlier days.

**Left.** What release 0.3.0 forgot before the upgrade is beyond recovery, and a revoked station of that release is judged as before. Restored from a disk image without
`recover --disk-image`, a station may forget refusals. A clock that is ahead by less than the report's travel time closes a day early, and relays cannot tell, since they adopt the station's time.
A file that grew unobserved on a file system without birth times marks only its last day. The last three are in `internal/role/known_days_test.go`.

**Tests.** `TestRefusalOutlastsItsWatch`, `TestRefusalIsSavedBeforeTheNextScan` and `TestProfileWithoutCoverageCompletesNoDay`. No test covers the order of the two saves.

**A regression.** A tester (a model) appended to a file that had been refused under one prefix and delivered under another, and its complete day became incomplete. Every report compared the refusal with the newest version only.
The station now saves each match, which the end of `TestRefusalOutlastsItsWatch` checks. A file that grows before its acceptance still leaves the day incomplete, because a longer version may be a replacement
(`TestRefusalOfARemovedWatchEndsWithTheDeliveryOfItsGrownFile`, an expected failure).

**A kill after a refused `send`.** The caller had the error up to a second before the refusal was saved. `send` now saves it first (`TestRefusalIsDurableWhenSendReturns`), at the cost of a synced write for each new refusal.
My first version did so always, but each save rewrites the table, so a refused directory of 10,000 files would write 50 million entries. Above 500 refusals the window of one second therefore remains. A disk that refuses the write still loses the refusal to a kill.
