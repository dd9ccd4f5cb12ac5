# A torn sync marker made a base with a complete history count as restored

A simulation sweep found this at commit ba48899, where 6 of 5,600 new histories failed. Release 0.3.0 had failed 14 of 100,000. A model traced four of the six seeds, which
replay only at that commit. All four are one regression, from a1c2c67 ([the check of the history's replicas](outdated-replica-of-the-history.md)).

## Seen

In each history the base loses power, and then its store is emptied. The delivery log survives, and the base rebuilds its index from it. It nevertheless logs
`evidence="the store is a copy"` and begins a takeover. Temporary output showed that `checkHistoryReplicas` marks it as restored, because `recordlog.IsIntact` counts a few
bytes of `deliveries.log` as damaged. With that one mark skipped, all four seeds pass. Their histories diverge at the mark, so this does not show that a restored base would pass.

| Seed | Wipe | Invalid bytes | What followed |
| --- | --- | --- | --- |
| 2702403 | Event 159 | 4 of 910 | A file had its path while no hook was set. Its successor was expired (event 193). The hook then got the file, but not as current (event 227). |
| 2704571 | Event 91 | 12 of 932 | The station was restored and then destroyed. Six files at their paths never reached the hook as current. Eight paths lack their newest version, and `version_unconfirmed` stays. |
| 2702519 | Event 202 | 10 of 3,058 | The station lost its store and was then destroyed. The newest versions of two paths wait in `versions/` for its confirmation. |
| 2703819 | Event 135 | 12 of 1,067 | The station had been restored (event 107), and accepted an uploaded file under a second ID. The base delivered it again (event 147). |

## Inferred

The invalid bytes are a torn sync marker. A marker has 12 bytes, and the log writes it after an fsync without waiting for another, so a power loss can tear it although every record is durable.
The counts fit that, but the bytes themselves were not examined.

What followed are the known limits of a restored base: versions that no station can confirm (H10), and a repeat under a second ID ([H7](H7-repeat-under-second-id.md)). The check
exempts them only after a fault that restores the base. It is right to report them here, because this base had lost no entry.

The other two failures of the sweep were not traced here.

## Fix

`IsIntact` ignores an invalid frame that starts in the last 12 bytes of the log, where no entry fits. `TestIsIntactIgnoresOnlyATornSyncMarker` and
`TestTornSyncMarkerIsNoLossOfHistory` fail without this. The four seeds pass with it.

## What remains

A log that was truncated at most 12 bytes into a record now looks intact, like one that was truncated at a record's end. A power loss that tears an entry, followed by the loss of
the store, still counts as a restore: the base cannot tell that from a zeroed end. The simulation can therefore still fail in this way.
