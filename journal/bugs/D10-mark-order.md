# D10: an older mark overrode a newer one

**Found by.** An independent tester (a model): entry 13 of the custody report and entry 9 of the upgrade report.

**Symptom.** A relay that was last marked lost became active.

**Cause.** The sequence counted marks, so the author with more marks won.

**Fix.** The sequence is the author's time, or the highest known sequence plus 1 if that is greater. The format is unchanged.

**Cost.** Clocks order the marks of authors that have not heard from each other.

**Tests.** `TestLaterMarkOverridesMoreEarlierMarks`; test/cases/custody/older_mark_overrides_newer_lost_mark.py.

**Still open while releases are mixed**, as an independent tester (a model) found. A node of 0.3.0 still counts, so its later mark loses to an
earlier one of an upgraded node that it has not heard of. Ordering by `Time` instead would restore that case, but a stored mark of a station whose clock is
wrong would then lose although its author had seen the other, and the two cases look the same. Nodes of 0.3.0 would disagree either way. The fix stays, because
the old bug outlasted any upgrade. `TestLaterMarkOfAnEarlierReleaseApplies` shows it.
