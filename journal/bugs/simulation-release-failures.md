# Payloads of a lost store stay for ever without the 30-day expiry

**Found by.** A simulation sweep at ba48899, in seeds 2705309 and 2705471. They replay only at that commit. Both are open.

**How it showed.** Every file was settled, but 48 simulated days later the base still had a piece or a pending file. The check is right. Neither seed loses a file through this bug.

**Cause.** Both are regressions of 08a62ae, the fix of [D8](D8-deltas-given-up.md). It deleted the rule that a restored station expires the increments and replacements of its lost store after 30 days,
and assumed that the base reports every one that it cannot use. The timeout had covered two older gaps. With only that rule put back, each seed has the same trace until the rule expires one payload, and then passes.

## Seed 2705309: an increment waits for an expired predecessor

**Seen.** The station sends increments 1073741825 and 1073741826 of run 0787394bb8 and is restored from a backup. The base loses its disk, so both wait there for earlier content. The operator expires version 10
of that path, and the first increment disappears. The second stays at the base and the relay, "waiting for earlier content that it refers to". It is the payload that the timeout expires.

**Inferred.** The base reports the first increment as unusable, but not the second, which only waits for its predecessor. `isPreviousExpected` assumes that a station replaces an expired predecessor, but this one has lost it, and expires only the reported IDs.
`findOrphanedIncrements` does not apply, because no later run has delivered that path.

## Seed 2705471: a replacement outlives its expired version

**Seen.** Version 7 of run e7a2a32311 is a delta of one piece, and later has a replacement of six. The station is restored, the relay is wiped, and the base's piece of the delta is damaged. The operator expires the
`source-lost` version at the station. The base counts it as expired, but also lists it as `accepted`, "waiting at the station for a relay", and warns with `files_stalled`. The timeout expires payload 1073741824 of run 278266f3f7.

**Inferred.** That payload is the replacement. The station had deferred the delta's expiry, so no mark announces it, and `giveUpUnknownFiles` expires unknown parts only if there is such a mark.
`collectUndelivered` omits a replacement whose version is acked, but not one whose version is expired.

## What remains

The first costs space, and the second gives a false state and a lasting warning. `expire` at the station accepts the payload's ID, but the base lists a replacement under the ID of its version.

**Tests.** `TestIncrementOfALostStoreIsFreedAfterItsPredecessorExpires` is an expected failure for the first. There, an operator expires the predecessor. `TestReplacementOfALostStoreIsNotPendingAfterItsVersionExpires` is one for the second.

**Rejected.** Putting the timeout back lets a wrong clock expire the only copy of an increment again. Expiring every unknown part with the last unknown version would do so for other paths.

**Not built.** The base could report an increment whose predecessor is expired and was never applied, and a replacement whose version is expired without a mark. Both need a review of late deliveries and of restored bases.
