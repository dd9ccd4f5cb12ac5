# Clock steps blocked later pushes, or ended a wait or a trial

An independent tester, a model, found this with the case `reset_clock_blocks_later_pushes`. A station waited for an incomplete push, its clock fell to 1970, and a later push was still
blocked after 60 days instead of 14. Its case `late_push_gets_no_wait_for_space` showed a push that was refused at its first lack of space.

**Cause.** The first was a regression of [the fix for a clock correction](waiting-push-blocks-log-or-ends-early.md): the node kept a start time from a clock that was set, and subtracted it from one
that was not. In the second, the wait for a push's pieces and its wait for space shared that start time. The deadline of a trial was a wall time too, so the correction of a clock from 1970 rolled it back.

**Fix.** Each wait has its own saved counter. It adds the running time, and as downtime whatever the clock has gained beyond that, but at most 7 days at once and nothing for the correction of an
unset clock. No step can stop it, and no single step can end a new wait. It also counts in memory, because a disk that is too full for a push may not save it.
A trial whose deadline is found over a day in the past gets its remaining time again, once.

| Rejected | Why |
| --- | --- |
| Restart the wait when the clock falls | It never ends at a node that boots in 1970 every week. |
| Count only running time | A node that runs an hour a day would wait for 11 months. |
| Count gains only at a start | A node without a real-time clock learns of its downtime later, from GPS or a peer. |
| Limit each step for a trial too | A node that wakes weekly with wrong network settings would be unreachable for most of a year. |

**Cost.** A blackout counts for at most 7 days of a wait. After a blackout, a trial without a contact lasts up to twice as long. A waiting node saves `push.state` hourly, and more often in its first hours.

**Left.** A node cannot tell a forward step from downtime, so one step still takes up to 7 days off a wait, and ends a trial if it lands within a day after the deadline.

**Tests.** `internal/push/wait_timer_test.go`, and the two cases.
