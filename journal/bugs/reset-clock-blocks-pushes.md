# A clock that falls to 1970 blocks later pushes (open)

An independent tester, a model, found this with the case `reset_clock_blocks_later_pushes`. A station waited for an incomplete push, its clock fell to 1970, and a later push was still
blocked after 60 days instead of 14.

It is a regression of [the fix for a clock correction](waiting-push-blocks-log-or-ends-early.md). `blocksLaterPushes` keeps a start time from a clock that was set, and subtracts it from one that is not.
Restarting the wait in that case would never end it at a node that boots in 1970 every week. Counting persisted running time is left to try.
