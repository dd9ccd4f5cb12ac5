# J1, J2, J3 and J5: days were complete although files were missing

**Found by** independent testers (models): entries 6 to 14 of the answers report and entry 19 of the ingest report. J5 comes from the journal.

**Symptom.** `files --by-day` said `complete` with over 1,000 refused or expired files, after refused files were deleted or had grown
for days, after `expire --fleet`, with an unmounted subdirectory, after a station's downtime, after one report from a clock that was
ahead, with a station that had never reported, and after the loss of a station's store.

**Cause.** The base took the time of a station's profile for proof that it knew every earlier file. But the profile travels apart from
the lists, the lists are truncated, they drop a file as soon as it is settled or deleted, and they say nothing of what no scan has seen.

**First attempt.** The base inferred the gaps: a list of exactly 1,000 entries, or a failed path without a time, made days unknown.
It passed six scripts, but one unreadable directory made every day of the past unknown, as did the 1,000th expiry for all earlier
days, and no list could show a file that was gone. It remains only for the truncated lists of a station of release 0.3.0.

**Fix.** The station appends a coverage to its exceptions, so both arrive together. It says up to which day every watched path was
read, and for each closed day which IDs are pending or expired and how many unaccepted files have no entry. A permanent loss thus marks
its own day and no other. The base checks the IDs against its acks, so it needs neither the catalogue nor the station's next report.
It keeps the last coverage on disk, because each restart of a station withdraws its hints. It ignores a time that was later than its
receipt, and keeps the coverage of a store that the station has lost. The station keeps the dates of refused files that are gone, and
the first day of a file that grew until its acceptance. A refused `send` stays listed when its source is deleted; only the warning ends.

Only deleted or overwritten files that had been refused count as lost. Counting every `watch_missed` would make each day of a webcam
that overwrites one file incomplete.

**Cost.** Two state files, and a new exceptions record each day and with each ack of a closed day. An enrolled spare station makes all days
unknown, except under `--station`. A restore or a move of a station's store leaves the days since its last report unknown for good,
and a day with a lost ID incomplete even if a watch has sent the file again. Refusals beyond 10,000 keep their days incomplete.

**Left.** A clock that is ahead by less than the report's travel time is not noticed. Nor is a station that is restored from a disk
image. A file that no scan saw growing marks only its last day.

**Tests.** `internal/role/omissions_test.go`, and the `day_complete_*` cases of `test/cases/answers`.
