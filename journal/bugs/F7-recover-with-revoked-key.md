# F7: `recover` printed `done` with a revoked key

**Found by** an independent tester (a model): entry 10 of the recovery report.

**Symptom.** After `revoke`, `recover --fleet FLEET --approve new-key` at the station issued no key and printed `done`. No contact succeeded again.

**Cause.** `recover` relied on the warning `key_refused`. A station or a base meets only relays, and ignores their refusals, because a stolen relay could fake one.

**Fix.** `revoke` leaves a marker in the fleet directory, and `recover` offers a new key if the node's key has one, whether the node runs or not.
Letting `--approve new-key` always issue a key was rejected: scripts approve every step, and would replace healthy keys.

**Left.** Without `--fleet`, with another copy of the fleet directory, or after a revocation by release 0.3.0, `recover` still cannot tell.

**Tests.** `TestRecoverReplacesARevokedKey`, and the entry's case.
