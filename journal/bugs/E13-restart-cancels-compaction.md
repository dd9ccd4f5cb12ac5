# A restart cancels spool compaction, and a replacement exceeds the quota (E13)

An independent tester, a model, found the first half in entry 9 of the content report. After nine of every ten files were expired
and the station restarted within 10 s, the spool kept 94 MB for 10 MB of pending files. A spool file became a candidate for
compaction only when one of its files settled in the same run. The start now lists every spool file that has settled payloads.

The second half, from the journal on the basis budget, stays open. The replacement of a delta is built from its layers, which
cannot be freed until it is durable. A station that is full of such versions must either exceed its quota by one file or never
deliver them (E1), and it does the former.

Tests: `TestCompactionResumesAfterRestart` and the case `content/restart_stops_spool_compaction`.
`TestReplacementKeepsToTheQuota` shows the open half.

Reserving the largest replacement in the quota, as on the disk, was rejected by argument. A file above half of the quota could then never be a delta, and a quota that is lowered
afterwards, as in that test, would still be exceeded.
