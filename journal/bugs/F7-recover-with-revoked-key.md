# F7: `recover` printed `done` with a revoked key

**Found by** an independent tester (a model): entry 10 of the recovery report.

**Symptom.** After `revoke`, `recover --fleet FLEET --approve new-key` at the station issued no key and printed `done`. No contact succeeded again.

**Cause.** `recover` relied on the warning `key_refused`. A station or a base meets only relays, and ignores their refusals, because a stolen relay could fake one.

**Fix.** `revoke` leaves a marker in the fleet directory, and `recover` offers a new key if the node's key has one, whether the node runs or not.
Letting `--approve new-key` always issue a key was rejected: scripts approve every step, and would replace healthy keys.

**Without the marker.** That missed a revocation without `--fleet`, with another copy of the fleet directory, or by release 0.3.0. A relay's refusal proves too little for a new key, but enough to withhold `done`.
It now raises the warning `key_refused_by_relay` until the next contact, and `recover` stays unfinished meanwhile. The cost is that a stolen relay can cause that warning.

**Left.** A relay that dials a revoked node closes the connection without a reason, so a node that has dialed no relay since its start still cannot tell. Sending the reason needs a new handshake message, which a released node would take for a request.

**Tests.** `TestRecoverReplacesARevokedKey`, `TestRecoverWithoutTheFleetIsUnfinishedAfterARelayRefusesTheKey`, and the entry's case.
