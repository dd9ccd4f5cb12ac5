# A revoked relay was listed as lacking a push that it had applied

**Found by.** An independent tester (a model), with the case `upgrade/revoked_relay_is_listed_as_lacking_applied_push`.

**How it showed.** After `revoke`, the result of a pushed password changed from `applied` to `abandoned`, which means that the node lacks it.

**Cause.** A revocation purges the node's results, and `getResult` returned `abandoned` for every inactive recipient without one.

**Fix.** The result is `revoked`, which means unknown. The cost is one more value in the status.

**Tests.** The case.
