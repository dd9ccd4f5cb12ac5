# A growing file is blocked by its own acked start (open)

**Found by** an independent tester (a model), with the case `growing_file_is_blocked_by_its_own_start`.

**How it shows.** A file that grows to 26 MB never reaches a base with an empty disk of 40 MB. The base has only its first 16 MB, and the station keeps the file.

**Cause.** Growing files may take half of the base's space, so it refuses the second increment. The station then starts a new chain, whose payload does not fit beside the acked start. I took this from the tester's report and the code, and did not run the case.

**Why it stays.** No fix was built. Deleting the start would give up acked bytes, of which the base may have the only copy, for a file that has not arrived and may not contain them. Abandoning it at once frees nothing unless an uplink moves files.
The safe fix is at the station: after a refusal for lack of space, its replacement should refer to the last acked increment, which the base can complete in place.
