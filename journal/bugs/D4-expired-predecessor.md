# The predecessor of a protected delta was expired

**Found by.** The simulation, in seeds 1632158 and 1693363, and a review of `expire --fleet`.

**How it showed.** A restored station expired a payload to which a protected version of its lost store referred. At a relay, `expire --fleet` freed such a payload too.

**Cause.** Each saw no dependent, and took that for proof that there was none. The station looked only in its own store, and the command compared paths, which a relay lacks.

**Fix.** While a station is catching up, or other nodes can deliver a version that its store lacks, it keeps the last payload of each chain from an earlier run, and those before it,
unless that has a protected replacement or fills a relay. It refuses an operator's expiry of a complete file that such a version may follow. `expire --fleet` lets a file
without a known path match every path of its station, and counts overdue holders.

**Cost.** At a relay, or at a restored station, a complete file can be expired only together with the later complete ones. Stranded pieces are not affected.

**Tests.** `TestRestoredStationKeepsTheIncrementThatALostVersionNeeds`, `TestEmptiedStationRefusesToExpireThePredecessorOfALostVersion` and
`TestFleetExpiryWithoutPathsRefusesAPossiblePredecessor`. The first passed without the fix while it used a full base to make the increment unusable, so it now loses the spool file.
The two seeds replay only at their commit, and were not run.

**Rejected.** Deferring the operator's expiry, as for a known version, needs the successor in the store to survive a restart.

**What remains.** A version of which no news has reached the node protects nothing.
