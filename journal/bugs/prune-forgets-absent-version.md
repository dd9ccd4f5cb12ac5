# `prune` forgot a version that was absent for a while

This was a lead in a tester's report (a model's), and a test confirmed it. It came from the fix of [I5](I5-missing-versions.md), which let `prune --yes` record a missing version as
pruned so that `verify` passes again. If `versions/` had only been moved aside, its files returned as pruned: `files` showed no destination, and `verify` and `checksums` skipped them.

Absent versions now go to a set of their own, `pruned-absent`, and count as pruned only while they are absent. Removing them from `pruned` was no option, because the base
reads the union of two replicas. The cost is one `lstat` whenever such a version is listed. After a rollback the set is ignored.

`TestVersionThatWasAbsentDuringPruningIsLocatedAfterItsReturn` fails without the fix.
