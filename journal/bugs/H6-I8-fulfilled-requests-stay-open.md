# Fulfilled requests stay open (H6, I8)

Independent testers, all models, found this in entry 16 of the upgrade report, entry 19 of the recovery report, entry 21 of the
answers report and entry 7 of the history report.

The base withdrew a fulfilled request only at the operator's next `request` command. A station of release 0.1.0 does not record
which file a resend repeats, so after its upgrade it answered the old request again. The base now withdraws such requests after
each contact.

That left an answer that is still on its way during the upgrade, because its ack reaches the station before the withdrawal. The station cannot tell that answer from a
`send --again`, so the base decides: it drops the resend of a copy that it wrote after the last request for the version. A restored base does not, because it may have lost a later request.
`TestRequestThatASecondSendHasAnsweredIsNotDeliveredAgain` shows this with `send --again`; I did not repeat it with release 0.1.0.

An expired file has no entry in the base's history, so it always counted as the newest version and its request stayed in
`request list`. The list now omits it while the newest delivery of its path is a resend of that version.

That was only part of I8. [The rest](I4-I8-answered-requests.md) needed the station to report which resend has answered each ID.

Tests: `TestFulfilledRequestsEnd`, and the cases `upgrade/resend_from_old_station_delivers_twice` and `history/resend_request_stays_open`.
