# A short ack or a restore of the base erases requests (I7)

Independent testers, both models, found this in entry 5 of the answers report and entry 14 of the recovery report. Requests are
hints, and any hint of a newer run of the base makes a node discard those of the earlier run.

The profile in a short ack is such a hint, and the message has no room for the requests. A node now imports only the ack if the
profile is of a newer run. The base's time and disk use then stay old until a relay has met the new run.

A relay returned the requests of an earlier run to the base only if both runs had the same generation, which one more start of the
restored base defeats. It now always returns them, once per restart of the base, and the base keeps those that are newer than its own.

Still open (I9): a request is lost if the base loses its store before any relay has it, since no other copy exists.
`TestRestoredBaseKeepsARequestThatNoRelayHas` shows that.

Tests: `TestShortAckOfANewerRunKeepsTheRequests` and `TestRestoredBaseKeepsARequestThatARelayHas`, and the cases
`answers/short_ack_erases_requests` and `recovery/restored_base_withdraws_request_on_relay`.
