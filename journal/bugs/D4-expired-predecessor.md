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

## A version of which no news has arrived

The first fix stopped waiting at the first relay that knew the station. If another relay had the protected delta and had met nobody since, the station expired the predecessor, and the first relay took that
expiry to the base before the delta. A review of the promises (by a model) found that the fix had been followed by a wider limit, which is now removed.

A restored station now assumes such a version until it has news, from after the restore, of every relay that it knows and that is not overdue or marked lost. Meanwhile it assumes that those relays have every
piece. It defers its own expiries, and refuses an operator's expiry of an intact file from before the restore, with the names of the relays. The tests are
`TestRestoredStationKeepsAnIncrementUntilEveryRelayHasReported` and `TestRestoredStationRefusesAnExpiryUntilEveryRelayHasReported`. Without the fix, the first failed
in one of three runs, for a reason that I did not find.

**Cost.** After a restore, an unused relay delays those expiries until it is overdue, which takes 2 to 14 days, or is marked lost.

**Rejected.** The piece query of `recover` needs no clock, but relays of release 0.3.0 and spares never answer it. The first version also refused `source-lost` files of which other nodes had enough pieces. The promise check then failed in its last step, where the operator expires such files as the runbook says, so that part was undone. A refusal before the station knows any relay would leave the operator of a full station no way to free it.

**What remains.** Nothing protects the delta if its only holders are overdue or unknown to the station, or if the station runs from a disk image and so does not know of its restore. `expire ID` of a `source-lost` file does not wait either, unlike `recover`. `expire --fleet`, also at
the base, cannot wait for news that a destroyed station may never have sent.

Such a version is [no longer listed as `protected`](D7-delta-needs-base-disk.md#only-a-whole-payload-is-protected). That does not prevent these losses.
