# T4: the emulator cut a link before its receiver had read it

**Found by.** Repeated runs of `go test ./...` on two busy cores, in which `TestSimulatorAgreesWithRealProcesses` failed 1 of 24 times.

**How it showed.** A link carried 1 to 3 MB more than the simulator predicts. Sixty runs on an idle machine all passed. With four
copies of the test on each pair of cores, 3 of 363 runs failed, and their logs could be compared with a good one.

**Cause.** In a failed run the link had forwarded 11.9 MB, and the receiver had read 9.4 MB when the contact ended. The emulator ends a slice once the
receiver reports `drained`, which meant that its reader was inside a read call. That is also true of a reader that the
operating system has yet to wake. The emulator then disconnected the nodes, and the unread bytes had to be sent again. A real link has no such cut.

**Fix.** `drained` also requires an empty receive queue in the kernel, and the emulator also waits until its proxy's socket has sent all that it counted.

**Wrong guesses.** An extra parity piece was suspected first. The first half of the fix alone left 2 failures in about 1,000 runs.

**Tests.** `TestUnreadBytesAreReportedUntilTheyAreRead`, and `TestSimulatorAgreesWithRealProcesses`, which is unchanged.
