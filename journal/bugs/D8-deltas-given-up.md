# A delta was given up by a clock, or for no gain

**Found by.** A review of the journal, and the simulation's seed 77050543.

**How it showed.** A restored station expired the increments of its lost store after 30 days of its own clock. After a blackout, a station expired a protected delta of one piece
because its holder had no room for the whole replacement.

**Cause.** Time stood in for evidence. And the test for a blocked relay asked whether the replacement fits, not whether the expiry would help.

**Fix.** The timeout is deleted. The base reports the increments that it cannot use, and `expire` at the station now takes the ID of any other. A relay counts as blocked only if the
station's deltas amount to a sixteenth of the space that the replacement would leave on it, or of its quota if the replacement exceeds that.

**Cost.** Incomplete increments of a lost store stay on relays until [every node has counted their pieces](simulation-release-failures.md), or an operator expires them.

**Tests.** `TestNoClockExpiresTheIncrementsOfALostStore` and `TestSmallDeltaOnASmallRelayDoesNotEndADeferredExpiry`.

**A second attempt.** I removed the rule for a blocked relay, and expected the scenario of `TestOverdueDeltaThatFillsARelayIsKept` to deadlock without it. After 30 round trips the version was undelivered with the rule as well. The
replacement of 260 kB could never cross the only active relay of 100 kB, so the expiry destroyed the overdue relay's copy and gained nothing. The expiry now also waits while the replacement exceeds the quotas of all relays that are not missing.

**What remains.** These were weighed by argument, and no fix was built. Deltas that do fill a relay, or exceed the base's allowance, are still expired before their replacement is protected, because
otherwise nothing can move, and an expiry cannot spare one relay. A damaged basis that leaves no room is still removed when its replacement is announced, because a full base gets no pieces. The margins of the
[basis budget](../basis-budget.md) are unchanged. `TestOverdueDeltaThatBlocksItsReplacementIsKept` is an expected failure for the first.

Since [only a whole payload is `protected`](D7-delta-needs-base-disk.md#only-a-whole-payload-is-protected), these expiries affect only `accepted` versions, of which the station has every byte.

A further cost of freeing parts on evidence: a lost store's increment can keep its space until a destroyed relay is marked lost. The real trials
[now set that mark](T-checks-misjudge-histories.md) at their cleanup. A reviewer accepted that, but noted that it weakens their check of freed space, and does not show that an operator would be told.
