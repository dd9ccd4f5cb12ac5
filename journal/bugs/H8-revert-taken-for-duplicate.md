# H8: A restored base dropped a revert, and the uplink kept the wrong version

The journal recorded this as not solved ([evidence-for-the-path.md](../evidence-for-the-path.md)), and a model that reviewed it listed it as row 4 of its report a. A
path goes from A to B and back to A. The base is restored to before B, and the station loses its store. Its watcher asks whether the base has A, the base
acks the inquiry as a duplicate, and the uplink keeps B as current without a warning.

## Cause

Where a later version was possible, the base looked at the output tree, and took A at the path or an empty path as proof that A was current. The tree
proves nothing: it comes from the same backup, or an uplink has emptied it. The choice was deliberate, to keep a station with a new disk from sending
its archive again.

## First fix

An inquiry is no duplicate if the base has an ack that its history lacks and that may be of a later version. It is then an ordinary reference. If the base has the bytes, nothing travels
and the hook runs again. If it lacks them, the station sends the file.

My first version also rejected the inquiry whenever no version list vouched for the file. A tester, a model, showed that a whole archive was then delivered again after a restore that
had lost nothing (`new_station_disk_repeats_archive_at_restored_base`). That part is undone.

I looked for other evidence. The modification time is none, because `cp -p` reverts it too, and the change time is new after an archive is copied back.

## Second fix

The first fix was both too wide and too narrow. One forgotten ack of any path made a station with a new disk send its whole archive again, which release 0.3.0 had not done. And a
revert was still dropped if the ack of B was lost. I had dismissed the file's times too early: neither proves a revert, but each is evidence in one direction.

| The source of the inquiry | Where a later version is possible |
| --- | --- |
| Has another modification time, beyond a file system's rounding | It is no duplicate, with or without an ack. Any other file with a new time is a new version too. |
| Has the same time, and was changed after the recorded acceptance | It is no duplicate if the base has a later ack that its history lacks. |
| Has not been changed since the recorded acceptance | It is a duplicate. |

The inquiry now carries the change time. A new field of the secret would have made a base of release 0.3.0 reject it, so it takes the place of the increment bytes, which
were always 0 in an inquiry.

## What remains

A revert that restores the modification time is dropped if the ack of B is lost too, or reaches the base after the inquiry. The base then sees the same as after a restore that has
lost nothing, with an archive that was copied back to the station. `TestInquiryIsNoDuplicateIfTheAckOfAForgottenVersionIsLost` shows this, and is expected to fail. Such a revert is also
dropped if the change time does not show it: the station runs release 0.3.0, its clock was set back, its source is on FAT, or a whole directory was renamed into place.

## Cost

After this double loss, an archive that was copied back can travel and be delivered again: always if the copy has new modification times, and otherwise if the history lacks
later deliveries. `courier confirm --accept-versions` at the base avoids that, and takes the risk of this bug. A base of release 0.3.0 counts too few saved bytes for an inquiry.

## The cost breaks P5

P5 promised that a watched file which predates the new store is a duplicate. The second fix had reworded that to "sent or written again", which hid the cost. The earlier text is back, and the repeat is an open bug.
`TestArchiveThatWasCopiedBackIsNotDeliveredAgain` shows it in two rows, and is expected to fail.

No rule at the base can both keep that promise and deliver a revert. Each row of that test has exactly the inputs of a row of `TestInquiryIsJudgedByWhetherItsSourceWasWrittenAgain`, and the opposite result.
An ack names no path, so the base cannot tell a forgotten version of this file from a forgotten file elsewhere. The product keeps the repeat, because a dropped revert leaves wrong data at the uplink for good.

The case `content/revert_of_released_station_is_dropped` is one half of a third pair. Without a change time, that revert equals every untouched file of the archive. Treating the missing time as a change would pass the case,
and bring back the first fix's repeat of a whole archive that nobody has touched. I left it open. Upgrading the station ends it.

## An imported revert

One of 30 default runs of `TestPromisesHoldUnderFaults` failed with seed 2, because the hook last ran for B. Another program had taken the first A before its hook, so that A was never archived. The station lost
its store and sent A again. The base delivered B and that A, and was restored to before both, 0.7 s later and before the second A's hook.

`classifyImport` called a row a duplicate if an earlier copy still awaited its upload, so the second A got no hook. That copy now stands in only if nothing suggests a version in between:
an open row, or a later ack that no row explains. `TestImportedRevertIsNoDuplicateOfAnUnarchivedCopy` and `TestScenarioRevertOfAnEmptiedStationGetsItsHookAfterARestore` fail without the fix.

My first version let the copy stand in only if an export vouched for it. That made a delivery of every unarchived repeat from an emptied station, which `TestDuplicateOfAnUnarchivedFileIsImportedAsADuplicate`
caught. My second counted the imported row's own ack as unexplained. What remains: an unexplained ack of another path, or of a later chunk of the export, can cost a repeated hook or a resend.
The revert is still missed if B's ack is not at the base during the import.

## Tests

`TestInquiryIsNoDuplicateWhileAForgottenVersionIsPossible` fails without the first fix, and three rows of `TestInquiryIsJudgedByWhetherItsSourceWasWrittenAgain` without the second. There is no case with real processes.
