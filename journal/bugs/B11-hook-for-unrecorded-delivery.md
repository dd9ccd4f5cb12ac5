# B11: A restored base runs no hook for a delivery that it knows only by its ack

A model listed this limit from the exemption `forgotten-hook`. One half is [fixed](T1-unconfirmed-under-forgotten-id.md): a recorded file now gets its hook although its newest ID is unrecorded.

For a file that has no entry at all, the base has neither a path nor a hash. It warned `history_incomplete`, and only `recover` fetched the file and ran the hook. Two automatic ways were rejected.
Running the hook for unknown files in the output tree would upload other programs' files, with no hash to check. Requesting every unrecorded and unarchived ID would deliver a file twice
whenever the lost base had uploaded and moved it without the news leaving, which P2 forbids without the operator.

## Fix

The two are safe together. Once a station has answered the takeover, the base hashes the files of its output tree that the history lacks. It sends their digests in a second confirmation query, restricted to
the unrecorded and unarchived IDs. The station resends only what it has itself accepted with that path, time and hash. The base records the file at the path as that delivery, writes nothing, and runs the hook.

A round trip can take days, in which an uplink may move the file. I first meant to drop such a resend as a duplicate, but `recover` would then have called it settled without any upload. Its bytes now
go only to the hook, as an [upload copy](B4-forgotten-uploads.md#the-interrupted-run). The digests are durable, because a restart must not turn the resend into an operator's.

My first version still wrote the resend to `versions/` if a newer version had taken the path meanwhile. I took that for harmless, but it is a second delivery, and about 1 in 450 simulated histories failed P2
(seeds 3015420, 3020593 and 3022013 at 82af0bb, among others). Such a resend now goes only to the hook too, so `verify` lists it as missing. In the last seed the base also lost its store, and
the digests with it. They now have three replicas. A second restore can lose all three (seed 3038228 at bceb1b0, 1 of 9,600), so the base also adopts an unarchived file at its path
without them (`TestForgottenQueryForTheHookCausesNoSecondDelivery`). If the file has left its path too, the resend is written, which is a repeat that release 0.3.0 did not have.

## Cost

A repeated `send` then prints the ID of the resend, as after an operator's request, and the promise check had to learn that (seed 3010399). Those files travel once more, although the base has them: no released station can return a bare history entry. While such IDs exist, the base walks the stations' directories every 10 minutes, for at most 1% of the time.

## What remains

`recover` is still needed for a file that has left its path or has a newer version, for one whose time the output disk has rounded, beyond 50,000 unrecorded files, and with a station of release 0.3.0.
If every ack is lost too, nothing shows the delivery.

`TestRestoredBaseRunsTheHookForAnUnrecordedDelivery` fails without the fix, with the file in place and with one that is moved during the round trip.
