# E10: Basis files blocked a full base for as long as it kept restarting

**Found by.** Entry 31 of a review of the journal, by a model, which names a wait of 15 days.

**How it showed.** If other data fills the base's disk, guaranteed basis files keep up to a quarter of it until the budget falls. The wait was worse than reported: it was counted in memory, so a base that restarts at least every 15 days never
lowered its budget, and one that is switched off at night never lowered its offer.

**Fix.** The budget's file now has the length of the shortage, saved every 10 minutes while it lasts. Earlier releases ignore the added fields. If the disk has no room even for that file, the count starts again.

**Tests.** `TestShortageOfBasisSpaceOutlastsARestart`.

**What remains.** The 15 days of uptime stay. A relay may carry a protected delta for up to 14 days after the offer falls, and its station may be gone, so an earlier removal trades a wait for a loss. Freeing any other space ends the wait at once.
