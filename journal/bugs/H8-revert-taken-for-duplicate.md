# H8: A restored base dropped a revert, and the uplink kept the wrong version

The journal recorded this as not solved ([evidence-for-the-path.md](../evidence-for-the-path.md)), and a model that reviewed it listed it as row 4 of its report a. A
path goes from A to B and back to A. The base is restored to before B, and the station loses its store. Its watcher asks whether the base has A, the base
acks the inquiry as a duplicate, and the uplink keeps B as current without a warning.

## Cause

Where a later version was possible, the base looked at the output tree, and took A at the path or an empty path as proof that A was current. The tree
proves nothing: it comes from the same backup, or an uplink has emptied it. The choice was deliberate, to keep a station with a new disk from sending
its archive again.

## Fix

An inquiry is a duplicate only if no later version is possible. Otherwise it is an ordinary reference. If the base has the bytes, nothing travels and the hook runs again. If
it lacks them, the station sends the file.

I looked for evidence that would spare the archive. The modification time is none, because `cp -p` reverts it too, and the change time is new after an archive is copied back.

## Cost

With a moving uplink, a station with a new disk sends those watched files again that the base delivered before its own restore and that no version list vouches for.
That is all of them if the station lost its store before it answered the takeover, or had been moved before. If the base's history lacks deliveries, it also
includes those older than the 10,000 that a list covers. `courier confirm --accept-versions` at the base avoids the transfer, and takes the risk of this bug.

## Tests

`TestInquiryIsNoDuplicateWhileAForgottenVersionIsPossible` fails without the fix, both with the file at its path and without it. There is no case with real processes.
