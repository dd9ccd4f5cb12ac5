# The wait for an earlier push blocked logs, and a clock correction ended it

An independent tester (a model) found both in a review of the fixes of [K2](K2-pushes-out-of-order.md) and of the [blackout](pushes-blocked-or-reordered.md), with
`held_push_blocks_log_request` and `clock_correction_reorders_pushes`.

A request for the log is a push, so it waited for up to 14 days behind a held one, just when an operator wants a log. It changes nothing at the node, which now answers it
regardless of incomplete pushes. It still waits for the node's own trial, as before.

A station that booted in 1970 saved that as the start of its wait. The correction of its clock ended the 14 days, and settings overtook their program. A time over a week before the
creation of the push now counts as that of an unset clock. The wait begins again once the clock is set, and an unset clock never overwrites a start from a set one. Counting only
uptime would make a node that is mostly switched off wait for years. The first attempt had no such margin, and the case still failed.

**Left.** A step of 14 days from a time after the push's creation still ends the wait. From reading, a correction also ends the deadline of a trial that began in 1970, which is then
rolled back and listed as `failed`. [A later fix](reset-clock-blocks-pushes.md) replaced this rule and covers both.

Tests: `internal/push/blocking_test.go`.
