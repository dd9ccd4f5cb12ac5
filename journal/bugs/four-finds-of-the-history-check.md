# Four finds of the history check, and five known results

A tester (a model) ran 148 random histories on release 0.4.0, and ranked the known issues that need at most one fault.

| Case | State | Cause and decision |
| --- | --- | --- |
| `failed_expire_deletes_accepted_file` | fixed | `Flush` frees settled files even if it cannot save the ledger. That is right for an ack, which relays have too, but the station has the only copy of its own expiry. `expire` now first overwrites the reserve, and changes nothing if the disk refuses. On a full ZFS disk the operator must therefore free some space in another way first. |
| `reverted_file_is_dropped_behind_older_directory` | fixed | The replacement of an inquiry got the inquiry's answer, although a directory had taken the path in between. It is now planned like any file if the path is displaced. |
| `restored_base_keeps_delivered_file_growing`, `new_request_at_restored_base_keeps_answered_one_open` | open | The restored base lacks the delivery. Importing the stations' rows replaces that mechanism. |
| A day is complete although a file was deleted before its acceptance | partly fixed | A file that was due now counts as missed. One that is deleted before it has settled cannot be told from a temporary file. |
| `TestFileThatGrewDuringADowntimeCountsOnEachDayWithoutBirthTimes` | fixed | Without a birth time, a file that is new after a start counts from the last saved time of the watch. Those days are incomplete until it is delivered. |
| `TestClockThatIsSlightlyAheadClosesNoDay` | open | Relays adopt the station's time, so the base gets the same records as from a station whose clock is right and which then falls silent. Only a margin that delays every day, or a trusted clock at the station, could tell them apart. |
| `TestClosedFrameThatAScanHasSeenIsDelivered` | open | [Each option](C10-C13-H9-limits-of-watching.md) costs every other file a version or a copy. |
| `TestSmallUnscannedRewriteOfAGrowingFileKeepsItsAckedBytes` | fixed later by an [undo log](../undo-log.md) | The base would have to keep the bytes that a patch overwrites. That would also let growing databases travel as changes. A trial that copied the basis before every patch passed this test, but three tests with a full base then never delivered their file, and a recording of 21 MB with a changing header took 427 MB at the base after 30 s of increments every 2 s, instead of 21 MB. It needs an undo log with a budget, and a command that restores from it. |
| `second_visit_of_other_relay_ends_catch_up` | fixed | Any unseen profile of the base counted as a round trip. A station that is catching up now always has a piece query, empty if need be, and waits for the base's answer to its token. Relays of 0.3.0 drop that query, so with them only the lost store's hints or a new ack end the wait. |
| `TestCorrectionOutlastsTheLossOfTheStationStore` | open | A station with an empty store [cannot tell a revert](C7-correction-reverted.md) from a file that has stayed. It would need the base's rows, with their origins; the planned import goes the other way. A trial let the base drop an inquiry whose source had not changed since an older delivery. Files under 32 KiB travel whole and carry no change time, so the test still failed, and a swapped directory or a clock would then drop a real revert. |

The corrected `history_check.py` replaces the earlier copy, which nothing ran. A fault case runs four seeds without store losses or full disks.
