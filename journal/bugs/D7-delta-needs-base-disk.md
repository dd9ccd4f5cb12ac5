# A protected delta is lost with the station and the base's disk

**Found by.** The simulation, which excused it as `lost-basis`. The false state is fixed. The loss of such a version, which is now listed as `accepted`, remains.

**Why no fix keeps deltas.** After the predecessor's ack, the bytes to which a delta refers exist only at the station and the base. If both disks are destroyed, the relays' pieces do not determine the
file. Sending a version whole when its predecessor is acked does not help, because that ack can free the relays while the delta travels. So either every version travels whole, at 13 times the
bytes for the database of [the measurements](../deltas-as-an-optimization.md), or relays keep the acked content of every chain for as long as it may continue, and replace it when one of them is lost.
Never calling a delta `protected` would save no byte.

**Tried.** With every version stored whole, the test passes. `TestEditedFileCostsItsChangedBlocks` then measures 13.0 times the file for a database and 7.0 times for appends, where it allows 1.3 and 1.1, and
`TestVersionPatchesScatteredChanges` fails too. That breaks the documented behavior of edited and growing files in plain use, to cover the loss of two disks at different sites, so it was undone. Retention on relays needs a new
protocol, and was not built.

## Only a whole payload is `protected`

**Cause of the false state.** The station called a delta `protected` on evidence about other files: its predecessors' holders and the base's basis list. Four findings were ways in which that evidence ends while
the delta's holders stay intact. The base loses its disk (this row), a restored station or `expire --fleet` expires the predecessor ([D4](D4-expired-predecessor.md)), the station makes room for a replacement
([D8](D8-deltas-given-up.md)), or the predecessor's holders are lost, which `files` did not list ([seeds 3108625 and 3110774](simulation-failures-0.4.0.md)).

**Fix.** A file is `protected` only if its own pieces rebuild it, as the base already had it. The listed holders are then the whole evidence. A delta whose predecessors are all on relays is no exception, because the
predecessor's ack turns it into the first case, possibly after the station is gone. A replacement can become `protected`. This corrects an answer and saves no byte, so everything that keeps a delta deliverable stays:
it spreads as far, the base guarantees its basis, expiries are deferred, and it counts as exposed under the same rule.

**Cost.** Pending versions of edited and grown files count in `unprotected_files` until their ack. `lost-basis` excuses no `protected` file any more.

**Rejected, by argument.** The station could store a replacement for each delta that is still pending after the basis lease of 2 days. With an ack lag of 5 days, every growing file would then travel twice, mostly after its delivery.

**Tests.** `TestOnlyAVersionThatSurvivesBothEndsIsProtected` fails without the fix for both kinds of delta, and delivers a whole file and a replacement to a base that has lost its copies. It replaces the expected failure
`TestProtectedDeltaSurvivesTheLossOfTheStationAndTheBaseDisk`. The tests that began with a `protected` delta now begin with one that is not exposed, and assert the same deliveries.

A reviewer called the checks weaker after this change. The route tests now require the loss tolerance of a delta and its predecessors again. The survival rule covers
a delta again, but only after an audit, so it applied in `TestScenarioSpreadDeltaSurvivesItsStation` and in none of 240 random histories.
