# E8: a relay that was lost on its first trip prevented a replacement

**Found by.** A tester (a model), with `replaceable_file_still_deadlocks_relays`.

**How it showed.** Two files blocked each other on full relays for 50 days. The newer one was protected, and the older one was never replaced.

**Cause.** The lost feeder had one recorded visit to the station, so `expectsNewRelays` stayed true for the older file. `findStrandedBlockers` took that for a split
among relays that visit only once, and waited for the rest of it.

**Fix.** That exception does not apply if a relay has taken the whole file. A file that its holders protect is still never replaced.

**Wrong guess.** The report blamed the loss tolerance of 0. That only made the newer file protected, and the test has the default tolerance.

**Cost.** If such a relay returns after the replacement, its pieces are expired and the file travels again. The deadlock stays if the relay was lost with only a part of the file.

**Tests.** `TestFileIsReplacedAfterItsRelayWasLostOnItsFirstTrip` and the case.
