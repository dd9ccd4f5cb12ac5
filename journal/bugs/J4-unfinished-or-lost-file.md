# J4: a day was complete with an unfinished file, or one that was lost before its upload

**Found by** an independent tester (a model): entries 15 and 23 of the answers report.

**Symptom.** The station called a day complete of which the base had only an unfinished version. The base called a day complete
after one of its files was deleted while the delivery hook kept failing, until its next start.

**Cause.** Only the base looked for unfinished versions. And it searched for lost files only at its start, and among those whose hook had succeeded.

**Fix.** The station asks its own history for unfinished versions. The base repeats the search every 15 s, or less often if
that would take over 1% of the time, and at least hourly.

**Cost.** A `stat` for each file that awaits its upload, per search. A loss shows only after the next search.

**Tests.** `TestStationCountsAnUnfinishedVersion`, `TestFileLostWhileItsHookFailsIsListed`, and the entries' cases.
