# Station faults: what is checked, and that the checks can fail

`internal/station/crash_test.go` repeats three workloads with a power loss, a lasting full disk, one ENOSPC and one EIO
at each file system mutation, and a second power loss at each mutation of recovery. Each resulting disk is checked with
unsynced data dropped, torn and kept: every confirmed file without an ack still has its ID and rebuilds from its pieces,
an unconfirmed file that survived is complete, and acking everything leaves no file.

| workload (commit 876201c) | faults | disk images | violations |
| --- | --- | --- | --- |
| group commits, acks, index compaction, retry | 466 | 1,082 | 0 |
| streamed file | 145 | 404 | 0 |
| spool compaction | 290 | 685 | 0 |

A check that has never failed proves little, so each safeguard was removed in turn at that commit.

| edit | failing test | message |
| --- | --- | --- |
| `spool/writer.go`: `w.file.Sync()` replaced with `nil` | `TestFaultsDuringAcceptanceAndAcks` | power loss at mutation 8, torn: a spool file has its final name, is unreadable, and "remains after every ack" |
| `spool/writer.go`: no `SyncDirectory` | the same | power loss at mutation 9: `accepted file "empty" is lost` |
| `station/station.go`: `fleet.GenerateEpoch()` replaced with `1` | `TestOldAckCoversNoFileOfARestoredStation` | the new file gets ID `00000007-0000000001-0` again, and the old ack deletes it |
| `station/index.go`: no `SyncDirectory` at start | `TestRetryAfterKillSurvivesPowerLoss` | the confirmed file is "not in the store" |

The systematic test **missed the last edit**. It needs a kill between rename and directory sync, a restart, a retry that is
answered from the unsynced name, and only then a power loss, so it has its own test.

## Found on the way
- `wait --until delivered` counted the scheduler's files. A file with a lost copy leaves the scheduler without an ack, so the
  command would have reported success. Found by reading; it now also requires that no file is `source-lost`.
- A restart withdraws a node's hints. An emptied station would have erased, at the base, the only list of the files that it
  lost. It now republishes the catalogue records that peers return to it (`TestEmptiedStationListsItsLostFiles`).
  That test passed twice and then hung, for two reasons. A peer returned the records only if the station's new random epoch was
  the lower one. And it could merge the station's new records, which withdraw the old, before it had answered the hello. With both
  fixed it passed 60 of 60 runs. The names were still lost if the emptied station restarted before its first contact and so outranked its old generation; [facts-and-hints.md](facts-and-hints.md#which-files-a-station-has-lost) solves that.
- The first scrub test flipped data page 0 and parity page 0 and expected a repair. They share a column, so the test was wrong;
  that case is now covered as a reported loss.
