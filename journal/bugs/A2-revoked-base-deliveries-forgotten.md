# A new base never hears of the deliveries of a revoked one (A2)

An independent tester, a model, found this in entry 2 of the recovery report. After a stolen base was revoked, the station
deleted its second copies, and `recover` at the new base printed `done` without the files.

The revocation purges the acks and the archival statement of that key. The copies went for the reason of A1. But even with the
copies kept, the acks were the only way in which a new base learned that a file had been delivered.

A station now lists, among its exceptions, the files that its history has as delivered and that no valid ack names. The base acks
them, and so finds them missing from its history like any other forgotten delivery. `recover` reports them and offers the resend.
The list is one entry of an existing state, because released relays drop new record kinds and released bases reject new states.

Sending those copies again automatically would have repeated every file that the old base had already uploaded, without asking.

Cost: the news of the old base's uploads is lost with its key, so `recover` also proposes the files that were uploaded after the
backup. If the contact that brings the revocation ends within a second, the list leaves with the next relay.

Tests: `TestRestoredBaseLearnsOfDeliveriesWhoseAcksAreGone`, and the case `recovery/base_revocation_deletes_second_copies`.
