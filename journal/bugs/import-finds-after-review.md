# Histories that failed after the import

A model that had not written the import traced these. Simulation seeds apply to the named commit, and those of `history_check.py` fix no timing.

## Faults of the product

| Seed | Violation | Cause | Fix and test |
| --- | --- | --- | --- |
| 9000486 at 8a06dfbd | An ID changes its modification time. | The import gave any row with the hash of the newest version that version's time, as for an answered inquiry, even an older row. | Only a later row of a restored store can be an inquiry. `TestLateAckOfAnOlderVersionWithTheSameBytesKeepsItsTime` |
| 30694 at 68b01218, `-enable base-restore,station-loss,watch` | A file is pending under two IDs. | It predated its store, and so was bulk. The repair of its damaged copy had the watch's priority, which is higher and needs a new ID. | The repair keeps the priority. `TestRepairOfAFileThatPredatesTheStoreKeepsItsID` |
| 9003448, with the same features | The same | A full disk kept a restored station from saving its run. After a crash it took that run for one from before the restore. | A watch saves the run first. `TestScenarioRestoredStationAcceptsAFileOnceAfterAFullDisk` |
| history check 9123 | A duplicate is listed as a delivery, and fetched again. | Only an imported original counted as awaiting the hook in its place. | Any original does. `TestDuplicateOfAnUnarchivedFileIsImportedAsADuplicate` |
| history check 9314 | The same | The original was archived, and the record for the duplicate was lost with the base's disk. | A complete export shows that no other content came in between. `TestUnarchivedRepeatOfAnArchivedFileIsImportedAsADeliveryOnlyIfItMayBeARevert` |
| history check 9123, second run | `backlog_lost` stays, and `recover` prints `done`. The check's exemption `base_lost` hid it. | A duplicate was archived only with an original that this base had archived. | An earlier base counts too. `TestDuplicateIsArchivedWithACopyThatTheEarlierBaseHasArchived` |
| 9020868, with the same features, on a commit of the same day | A new file waits for the operator. | Moving code had deleted a method that the node used through an optional interface. A run that had accepted only members then got no order. | A compile-time assertion. `TestMemberOfARunWithoutAContactNeedsNoOperatorAtARestoredBase` |
| 9030838 at 63d3cf0c, with the long histories below | A requested resend of a lost store waits for the operator. | The new store's duplicate does not supersede a requested file, and did not vouch for it either. | It does. `TestRequestedResendOfALostStoreDoesNotWaitIfTheNewStoreHasRepeatedIt` |

If the repeat's file is at its path, or the row in between may be in a chunk that is still to come, the repeat is still imported as a delivery, because it may be a revert or a `send --again`.

## Errors of the checks

`TestCheckerJudgesExampleHistories` has an example of each of the first three.

| Seed | The check expected | But |
| --- | --- | --- |
| 8100634 at 8a06dfbd | a hook for an imported file | the hook was failing, a later restore forgot the import, and the station was then destroyed. The base had only the ack again, and warned `history_incomplete`. |
| 2803 at 65c2c1a3, `-enable base-restore,bundles` | the ack of a bundle after that of its listed members | the lost store had listed only some. |
| 2803 again, and 9000634 at 8a06dfbd | that relays keep a bundle without listed members | its members were delivered. Such a drop is now excused as `unnamed-id` if a version of that lost store without a known carrier was settled before. |
| history check 9123, like 9208 before | that a version with k pieces on a relay survives its station | it continued increments, which hides in `saved_bytes = 0`. Its payload had 71 of 38,480 bytes, and the station and the base had both been restored. That is the limit of P3 for deltas. |

The record of 9208 is gone and its rerun passed, so I infer its cause from the equal symptom.

## Known issues that the checks still find

| Seeds | Issue | Expected failure |
| --- | --- | --- |
| 9002971 at 8a06dfbd; 9041008 at 5c48ec2a; 9030004, 9030023, 9030504, 9030545, 9030565, 9030615 and 9030820 of 1,000 at 63d3cf0c with `-steps 140 -enable base-restore,station-loss,watch,large-files,base-disk-loss` | Versions that wait for their successors fill small relays, a small base or the station. For most I read only the final listings. | `TestSuccessorPassesARelayThatIsFullOfItsWaitingPredecessor` |
| history check 9302 and 9318 | A station restarts on a full disk that refuses overwrites, and [lacks acks](station-kill-on-full-disk-loses-ack.md). | `TestScenarioStationKeepsItsAcksOnADiskThatRefusesOverwrites` |
| 9051042 at 5c48ec2a, `-enable base-restore,station-loss,watch` | A file waits for the ack of an open row with its content, whose pieces are lost. A plain `confirm` ends that hold, but only a staged held file causes the warning `history_lost`. The base should count this file as held too. | `TestFileThatWaitsForTheAckOfALostCopyAsksForAConfirmation` |

## Not reproduced

Two other failures of that sweep, 9021633 and 9021894, look like 9020868 and passed after its fix, which also changed their histories.

Seed 10109 (`-enable base-restore,base-disk-loss`) was recorded at 4e311523 as a restored base that keeps an inquiry. It passes at that commit and at its parent, as do 10000 to 10399 there,
so it was probably found before a rebase.

## Runs

All ran on a busy 32-core VM. Unnamed commits were between these and have been rebased.

| Commit | Check | Passed |
| --- | --- | --- |
| 8a06dfbd | simulation from 9000000 | 2,997 of 3,000 |
| 63d3cf0c | the long histories from 9030000 | 992 of 1,000 |
| 63d3cf0c | `TestPromisesHoldUnderFaults` from 9000; history check with three losses from 9321 | 4 of 4; 10 of 10 |
| 5c48ec2a | simulation from 9040000 | 1,499 of 1,500 |
| 5c48ec2a | from 9050000, `-enable base-restore,station-loss,watch` | 1,499 of 1,500 |
| 5c48ec2a | history check with three losses from 9341 | 8 of 8 |
| 90f4b934 | `TestPromisesHoldUnderFaults` from 9010 | 3 of 3 |
