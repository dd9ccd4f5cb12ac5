# T2: an idle base wrote its contact log after a start

**Found by** repeated runs of `TestIdleNodesWriteNothingAfterTheirStart`, which failed in 2 of 24.

**Cause.** The base updates the log at most once a second, and did not at shutdown. The last contact was therefore logged by the
next start, sometimes just after the node had reported that it was ready.

**Fix.** The base updates the log once more when it stops. The idle test is unchanged, and a stop takes at most one more update.

**Test.** `base.TestContactLogIsCompleteAtShutdown`.
