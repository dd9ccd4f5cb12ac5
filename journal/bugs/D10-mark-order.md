# D10: an older mark overrode a newer one

**Found by.** An independent tester (a model): entry 13 of the custody report and entry 9 of the upgrade report.

**Symptom.** A relay that was last marked lost became active.

**Cause.** The sequence counted marks, so the author with more marks won.

**Fix.** The sequence is the author's time, or the highest known sequence plus 1 if that is greater. The format is unchanged.

**Cost.** Clocks order the marks of authors that have not heard from each other.

**Tests.** `TestLaterMarkOverridesMoreEarlierMarks`; test/cases/custody/older_mark_overrides_newer_lost_mark.py.
