# The standing patterns of a replaced base still applied

**Found by.** An independent tester (a model), with `standing_pattern_of_second_base_is_ignored.py`.

**How it showed.** After a spare base with another name had taken over, `request expedite --standing` and `request cancel` exited 0 and changed nothing.

**Cause.** `findBaseRequest` returned the hint of the author with the lowest ID, and a replaced base never withdraws its hints. Resend queries, staged files and basis lists used the same lookup.

**Fix.** A base reads its own hint, and other nodes that of the base with the latest takeover. The replaced base's hint applies until its successor publishes one, so the spare inherits the patterns.

**Cost.** None. A station of an earlier release keeps the old choice until it is upgraded.

**Tests.** `TestPatternsOfTheLatestBaseApply`.
