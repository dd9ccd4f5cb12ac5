# Payloads of a lost store stayed for ever without the 30-day expiry

**Found by.** A simulation sweep at ba48899, in seeds 2705309 and 2705471. They replay only at that commit.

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

## Fix

Evidence replaces the timeout. The base no longer expects the predecessor of an increment once that is expired without a mark. It tries the increment, and reports it if it lacks the bytes. The report includes the
increments that wait for that one, because a chain of 64 would otherwise take 64 round trips. A replacement whose version is expired without a mark is listed as expired, and reported too. The station expires
reported parts as before, once no version of the lost store is pending.

Reading the rule again showed a third gap that the timeout had covered: an increment that never left the station completely, or whose only holder is lost. Nobody can report it, and its successors wait for it. While no file is
`source-lost`, the station now runs `recover`'s piece query for unknown parts, and expires those of which every node has twice reported too few pieces.

**Cost.** That query needs an answer from every relay in service, so a spare, or a relay of release 0.3.0, keeps such parts until it answers or is marked lost. `expire ID` still takes them.

**Tests.** `TestIncrementOfALostStoreIsFreedAfterItsPredecessorExpires`, `TestReplacementOfALostStoreIsNotPendingAfterItsVersionExpires` and `TestIncompleteIncrementOfALostStoreIsFreedOnceEveryNodeHasAnswered`.
When the last one failed, I first blamed a condition that the station knows of its restore, and removed it, which also covers a disk image. The test had allowed too few round trips: two queries, two expiries and a report each need their own.

**Rejected.** Putting the timeout back lets a wrong clock expire the only copy of an increment again. Expiring every unknown part with the last unknown version would do so for other paths.
