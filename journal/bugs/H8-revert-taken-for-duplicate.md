# H8: A restored base dropped a revert, and the uplink kept the wrong version

The journal recorded this as not solved ([evidence-for-the-path.md](../evidence-for-the-path.md)), and a model that reviewed it listed it as row 4 of its report a. A
path goes from A to B and back to A. The base is restored to before B, and the station loses its store. Its watcher asks whether the base has A, the base
acks the inquiry as a duplicate, and the uplink keeps B as current without a warning.

## Cause

Where a later version was possible, the base looked at the output tree, and took A at the path or an empty path as proof that A was current. The tree
proves nothing: it comes from the same backup, or an uplink has emptied it. The choice was deliberate, to keep a station with a new disk from sending
its archive again.

## Fix

An inquiry is no duplicate if the base has an ack that its history lacks and that may be of a later version. It is then an ordinary reference. If the base has the bytes, nothing travels
and the hook runs again. If it lacks them, the station sends the file.

My first version also rejected the inquiry whenever no version list vouched for the file. A tester, a model, showed that a whole archive was then delivered again after a restore that
had lost nothing (`new_station_disk_repeats_archive_at_restored_base`). That part is undone.

I looked for other evidence. The modification time is none, because `cp -p` reverts it too, and the change time is new after an archive is copied back.

## What remains

The revert is still dropped if the ack of B is lost too, or reaches the base after the inquiry. The base then sees the same as after a restore that has lost nothing.
`TestInquiryIsNoDuplicateIfTheAckOfAForgottenVersionIsLost` shows this, and is expected to fail.

## Cost

If the base's history lacks deliveries and the uplink moves files, a station with a new disk sends the watched files again that precede those deliveries, unless a version list covers them.
`courier confirm --accept-versions` at the base avoids the transfer, and takes the risk of this bug.

## Tests

`TestInquiryIsNoDuplicateWhileAForgottenVersionIsPossible` fails without the fix, both with the file at its path and without it. There is no case with real processes.
