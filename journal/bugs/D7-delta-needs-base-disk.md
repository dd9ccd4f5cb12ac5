# A protected delta is lost with the station and the base's disk

**Found by.** The simulation, which excuses it as `lost-basis`. It is open: `TestProtectedDeltaSurvivesTheLossOfTheStationAndTheBaseDisk` is an expected failure.

**Why no fix keeps deltas.** After the predecessor's ack, the bytes to which a delta refers exist only at the station and the base. If both disks are destroyed, the relays' pieces do not determine the
file. Sending a version whole when its predecessor is acked does not help, because that ack can free the relays while the delta travels. So either every version travels whole, at 13 times the
bytes for the database of [the measurements](../deltas-as-an-optimization.md), or relays keep the acked content of every chain for as long as it may continue, and replace it when one of them is lost.
Never calling a delta `protected` would save no byte.

**Tried.** With every version stored whole, the test passes. `TestEditedFileCostsItsChangedBlocks` then measures 13.0 times the file for a database and 7.0 times for appends, where it allows 1.3 and 1.1, and
`TestVersionPatchesScatteredChanges` fails too. That breaks the documented behavior of edited and growing files in plain use, to cover the loss of two disks at different sites, so it was undone. Retention on relays needs a new
protocol, and was not built.
