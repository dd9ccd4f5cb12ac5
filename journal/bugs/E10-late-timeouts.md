# E10: the scheduler's timeouts ended late after a clock that was ahead

**Found by.** Reading, in the journal on the planner's livelock; a model listed it as row 13 of the known limits. The three tests below reproduced it.

**Symptom.** With a time from 2099, a dead station's claims kept their space on relays, a large file waited for news of the base's quota, and a split never reached its deadlock timeout.

**Cause.** Each timeout subtracted a station's stored time from the local clock. An absolute difference had been rejected, because it would end them at once for a working station whose clock is ahead.

**Fix.** A claim's age is also measured by its station's clock, which dates the daily renewal of the claims. A claim that is in the future even for that clock predates a
correction, and counts as old. A station dates an active split again when its time is in the future. Claims from the future expire once the contact histories
show no visit to their station within the silence limit; later visits bound the time of an earlier one, whatever clock dated it.

**Cost.** After a correction, a file skips the wait for the base's quota. If every visitor of a station with a clock ahead has 128 other contacts between two visits,
relays with the base's time ignore its claims in between.

**Limit.** If the last visitor is lost too, with the station's time in its last profile, nothing bounds that visit and the claims stay.

**Tests.** `TestWaitForTheBaseQuotaEndsAfterAClockCorrection`, `TestClaimsOfADeadStationWithAClockAheadExpire`, `TestActiveSplitIsDatedAgainAfterAClockCorrection`.
