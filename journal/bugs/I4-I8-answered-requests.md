# I4, I8: the base did not learn that a resend had answered an ID

Independent testers, all models, found this in entries 19 and 20 of the recovery report and entry 21 of the answers report. A restored base asked for both IDs
of a version, got one resend, and `recover` waited for the second for ever. The day of an expired file stayed incomplete after its resend. By calculation, `recover` also
waited for every unavailable file beyond the 45,000 that fit in a report (row b 15).

The base has no hash of an expired or unrecorded file, so only the station can tell which resend repeats it. The station now reports that for the requested and the expired
files, as sets of IDs. The base believes it if its history has those resends. Without that condition, a restored base would hide a request whose answer it has forgotten too.
Such a file is listed with the reason "a resend has delivered it under another ID", and `request list`, `recover` and the days skip it. One more set names all unavailable files
beyond the first 1,000.

The request stays published. Withdrawing it would end the station's report about an unrecorded file, and `recover` would ask again. Matching by path, size and time at the base was
rejected, because an unrecorded ID often has no name.

Cost: two lookups in the station's history for each requested or expired file when it reports. Both ends need this release. `status` still counts the expired ID.

Tests: `TestOneResendAnswersBothUnrecordedIDsOfAVersion` and `TestResendCompletesTheDayOfAnExpiredFile` fail without the fix. The cases are
`recovery/fulfilled_resend_stays_open`, `recovery/recover_never_finishes_for_version_with_two_ids` and `answers/resend_of_expired_file_stays_open`.
`TestFullReportNamesEveryUnavailableFile` checks only the encoding; no run had 45,000 unavailable files.
