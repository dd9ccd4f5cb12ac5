# Pending files with the signature of an earlier key never arrive (F1, F6)

Independent testers, both models, found this in entries 6 and 7 of the recovery report and entry 2 of the upgrade report. A file
that a station accepted during the runbook's move to a new fleet stayed "waiting at the station for a relay" for ever. So did a
file beyond the cut-off of a revoked key after the station got a new one. There was no warning, `recover` printed `done`, and
`send` returned the old ID.

A manifest is signed and sealed once, at acceptance, and the station never compared its pending manifests with its keyring.

It now does so at each start and after each change of the keyring. A run has one key, so that normally reads one manifest per
run. If the station has the first key of its name in this fleet, a rejected payload comes from another fleet, and the station
stores it again as a replacement, under the same file ID. Otherwise an operator may have cut it off. The station then warns
`files_revoked`, and the file gets a new ID only through `send` or the step `reissue` of `recover`.

The reports proposed to reissue everything at the start, which would also sign a thief's files. Sealing the old manifest again
under the same payload ID would need no copy, but a relay that took pieces before its own move would keep reporting them.

Cost: each such file is copied and sent whole. After a reissue the old ID is listed as expired. A file that is stranded by a
move and then by a further `--replace` needs the approval too.

Tests: `TestFileOfAnEarlierFleetIsDeliveredUnderItsID` and `TestFilesBeyondTheCutOffTravelOnlyAfterAnApproval`, and the cases
`recovery/new_fleet_strands_accepted_file`, `upgrade/fleet_move_strands_accepted_file` and `recovery/new_key_strands_files_beyond_cut_off`.
