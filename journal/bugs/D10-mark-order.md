# D10: an older mark overrode a newer one

**Found by.** An independent tester (a model): entry 13 of the custody report and entry 9 of the upgrade report.

**Symptom.** A relay that was last marked lost became active.

**Cause.** The sequence counted marks, so the author with more marks won.

**Fix.** The sequence is the author's time, or the highest known sequence plus 1 if that is greater. The format is unchanged.

**Cost.** Clocks order the marks of authors that have not heard from each other.

**Tests.** `TestLaterMarkOverridesMoreEarlierMarks`; test/cases/custody/older_mark_overrides_newer_lost_mark.py.

**A regression while releases are mixed**, which an independent tester (a model) found. A node of 0.3.0 still counts, so its later mark lost to an
earlier one of an upgraded node that it had not heard of.

Changing the order cannot repair that. Ordering by `Time` lets a station with a wrong clock lose although it had seen the other mark, and nodes of 0.3.0 would keep
their own order, so that the very station that marked a relay lost would count it again. The order therefore stays, and the upgraded author repairs it: when its
own mark overrides one with a later time, it publishes that mark again with a higher sequence. Every release obeys the copy. A new mark's sequence now also exceeds the time of every
known mark, so a time above it proves that its author had not seen that mark.

The copy takes a round trip to reach the old node. At first it [survived a revocation](revoked-mark-survives-as-copy.md) of the mark's first author.

Tests: `TestLaterMarkOfAnEarlierReleaseApplies`. `TestMarkOverridesAKnownMarkOfAnEarlierReleaseWithAClockAhead` guards the opposite case.
