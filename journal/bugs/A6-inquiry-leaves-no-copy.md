# A6: an answered inquiry left no second copy

The simulation found this with seed 1682366 at 75889d3 (row b 2). An emptied station asked whether the base has a watched file, and the base acked it as a duplicate. The
source was overwritten, and the base's disk was lost before the upload.

An inquiry has no payload, so there was nothing to keep. A base that has had a hook now answers one only if that version is archived or exempt. Otherwise it asks for
the content, and the station keeps that replacement like any other file. It also no longer rebuilds an inquiry from a file that it happens to have, which would be a new unarchived delivery.

The station could instead copy the source when the ack arrives, which saves the transfer. But a duplicate is listed as archived only after its ack, so a restored station would copy its
whole archive and drop real second copies for it. The rule at the base also protects stations of release 0.3.0.

A second tester, a model, found a regression in my first version (`unarchived_inquiry_repeats_delivery`). An inquiry is compared by its hash, and a replacement also by its time. An archive that
was copied back with rounded times was therefore delivered again. The base now records its verdict in `inquiry-duplicates`, with one synced write for each such file. It could not derive that later,
because the replacement of a file that was only touched looks the same, and must be delivered.

Cost: after the loss of a station's store, its unarchived watched files travel again. So do the files that a restored base has no record of.

`TestInquiryLeavesASecondCopyOfAnUnarchivedFile` fails without the fix. It replaces `TestAnsweredInquiryLeavesASecondCopy`, which acked the inquiry without a base.

## Open: abandoned growing files

The station frees an increment at its ack. If the file is then deleted or truncated, the base delivers those bytes to `versions/` and has their only copy until the hook
succeeds (row b 10). Keeping the increments is not enough: requests, archival statements and the list of lost files all cover only the IDs of versions, and an increment has
no entry in the station's history. I did not build that. `TestAbandonedGrowingFileHasASecondCopy` shows the gap.

A second design was rejected by argument. The station could keep the acked increments and turn an ended chain into an unfinished version, which has an ID and a second copy like any other. But the base delivers the
same bytes as abandoned without being asked, so they would arrive twice. The version would also take the path of a file that its owner has deleted, or compete with the recording that has replaced it.

A later trial built only the first half: `collectLayers` kept every acked increment that no archival statement had released. `TestAbandonedGrowingFileHasASecondCopy` then passed, with three round trips
in place of its wait for an empty store. I left that out, because the test only looks for a spool file. By the code, nobody could get those bytes back: the base skips a part's ID in `request`, the station
selects only versions from a request, and `Resend` needs a history entry. Nothing would release the increments of a file that finishes normally either. I measured neither of these, and did not build
the resend. A fix needs all of that, and a test that recovers the bytes after the loss of the base's disk.
