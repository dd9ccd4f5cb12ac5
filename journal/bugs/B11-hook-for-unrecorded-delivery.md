# B11: A restored base runs no hook for a delivery that it knows only by its ack

A model listed this limit from the exemption `forgotten-hook`. One half is [fixed](T1-unconfirmed-under-forgotten-id.md): a recorded file now gets its hook although its newest ID is unrecorded.

The other half is open. For a file that has no entry at all, the base has neither a path nor a hash. It warns `history_incomplete`, the station keeps its second copy, and `recover` fetches the file
and runs the hook. I considered two automatic ways and built neither. Running the hook for unknown files in the output tree would upload other programs' files, with no hash to check. Requesting
every unrecorded and unarchived ID would deliver a file twice whenever the lost base had uploaded and moved it without the news leaving, which P2 forbids without the operator. A safe way needs a
resend that only the hook sees, or a station that returns the lost entries.

`TestRestoredBaseRunsTheHookForAnUnrecordedDelivery` shows it.
