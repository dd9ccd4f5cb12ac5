# B11: A restored base runs no hook for a delivery that it knows only by its ack

A model listed this limit from the exemption `forgotten-hook`. One half is [fixed](T1-unconfirmed-under-forgotten-id.md): a recorded file now gets its hook although its newest ID is unrecorded.

The other half is open. For a file that has no entry at all, the base has neither a path nor a hash. It warns `history_incomplete`, the station keeps its second copy, and `recover` fetches the file and runs the hook. Two automatic ways were rejected.
Running the hook for unknown files in the output tree would upload other programs' files, with no hash to check. Requesting every unrecorded and unarchived ID would deliver a file twice
whenever the lost base had uploaded and moved it without the news leaving, which P2 forbids without the operator.

## The attempt

I thought that the two were safe together. Once a station had answered the takeover, the base hashed the files of its output tree that the history lacked. It sent their digests in a second confirmation query,
restricted to the unrecorded and unarchived IDs. The station resent only what it had itself accepted with that path, time and hash. The base recorded the file at the path as that delivery, wrote nothing, and ran the hook.
If an uplink had moved the file during the round trip, the bytes went only to the hook, as an [upload copy](B4-forgotten-uploads.md#the-interrupted-run). The test passed, but the promise check did not.

| Version | Result |
| --- | --- |
| The first | It wrote the resend to `versions/` if a newer version had taken the path. I took that for harmless, but about 1 in 450 simulated histories failed P2 (seeds 3015420, 3020593 and 3022013 at 82af0bb). |
| Never write such a resend, and keep three replicas of the digests | A second restore lost all three, and the resend was delivered (seed 3038228 at bceb1b0, 1 of 9,600). |
| Without the digests, adopt an unarchived file that is at its path | The resend is still written if the file has left its path too. |

The attempt probably also caused a repeat in 1 of 8 runs of the promise check with real processes, which was not confirmed. A repeated `send` printed the ID of the resend (seed 3010399).
I loosened `ruleRepeat` to allow that, which was wrong: the rule had found a broken promise.

## Why it was undone

Only the base's own record told this resend from an operator's, and a restore is the fault that loses such records. The fix thus repeated deliveries without a warning, whereas the bug loses no data and has a warning and a remedy,
unless every ack is lost too. The code and its state files, `unrecorded-files` and `resend-for-hook`, are removed, and no release wrote them. `ruleRepeat` is as strict as before.

A safe fix needs a change of the protocol: a resend that itself says that it is for the hook and that `send` ignores, or a station that returns the lost history entries.

## Without any resend

I examined running the hook for the file in the tree, and did not build it. The base has no hash for that file, so it cannot tell a forgotten delivery from a user's file, from an edited or half-copied one, or from the stub that the lost base's
hook has left. Announced as current, a stub would replace the good upload at the remote. Announced as not current, it would need an ID for its name, and a moving hook would take users' files out of the tree.
Neither run could archive anything, so the station's copy and the need for `recover` would remain. The catalogue cannot help, because its entries have no hash.

`TestRestoredBaseRunsTheHookForAnUnrecordedDelivery` shows the bug, and is expected to fail.

**Since the [import](../restore-by-import.md).** The hook now runs for each unarchived row. The tests above are no longer expected to fail.
