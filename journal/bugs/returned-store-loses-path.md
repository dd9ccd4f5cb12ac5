# A version of a returned store lost its path to the interim store (partly fixed)

A tester, a model, found this with the case `recovery/returned_station_store_loses_path`. It is also the clock part of H10. A station's disk drops out, an empty store sends version 2, and the first disk returns.
A relay that has not heard of the interim store delivers version 3, which stayed in `versions/` for good, without a warning.

## Cause

The base orders two runs by the station's statement, and otherwise by version numbers, in which a restored store outranks the first. The statement follows one round trip later, but the base's guess was final.

## Fix

A file that loses only by its number is now unconfirmed while both runs are declared and no run has listed both. The existing review gives it the path, or records it as late, once the station has answered.
It keeps its own number, which decides as before if the station cannot order the runs, or if the operator accepts the versions.

This had been rejected for its cost for ordinary late files. Two conditions avoid most of that. The runs of release 0.1.0 are not declared, so nothing waits for them. And a file of the first
store is late at once if its acceptance time agrees with the numbers, which is the usual result of one lost store.

| Other option | Why not |
| --- | --- |
| Compare acceptance times | A new store with an unset clock would lose to the late files of the lost one. |
| Request a resend once the order is known | It delivers the file twice, and fails if the source is gone. |
| Revise a late entry | The hook may have moved the file, and earlier releases expect a revision only of an unconfirmed entry. |

## Cost

Such a file is uploaded as not current, and is not archived until the answer. The base warns `version_unconfirmed` meanwhile, even if it was never restored. If the station is destroyed, or restarts and accepts no further file, only
`confirm --accept-versions` ends that. A base with such an entry cannot return to release 0.2.0.

## What remains

The numbers still decide, and wrongly, in three cases. The run that accepted version 3 ends before it hears of the interim store. Version 2 arrives after version 3 and before the order. Or version 3 repeats an earlier version,
and is dropped as its duplicate. In each, the base sees the same as for a new store whose clock is behind. Holding version 2 back would keep that store's newest file from its path.

## Tests

`TestNewerVersionTakesThePathOnceTheOrderOfItsRunIsKnown` and `TestLateFileOfALostStoreAwaitsTheRunOrderOnlyIfItsTimeIsLater` fail without the fix. `TestVersionOfAReturnedStoreTakesThePathIfItsRunEndsUnordered` and
`TestLateFileOfAnInterimStoreLeavesThePathToTheReturnedStore` show the first two remainders, and are expected to fail.
