# A hung share stopped other files

**Found by.** Entry 3 and 4 of the ingest report, by an independent tester (a model).

**How it showed.** A hung share stopped other files.

**Cause.** Hung reads kept the shared streams, and `send` had no timeout.

**Fix.** A stalled acceptance releases them, and restarts when its read returns.

**Cost.** Up to two repeated copies.

**Tests.** `TestHungSourcesDelayNoOtherFile`.

**What remains.** `ingest/send_from_hung_share_blocks_station` still fails, because the process is not reaped within 15 s of SIGTERM. The
first guess was a goroutine that waits without a timeout. The kernel's stacks show otherwise: the daemon has finished its shutdown and called
`exit`, its main thread is a zombie, and each remaining thread is in `close`, `fuse_flush`, `request_wait_answer`, in state D. FUSE sends a flush for
every close and waits for the answer without regard to signals. Not closing the files is no way out, because `exit` closes them by the same
path. So no process that has such a file open can end before the server answers or the mount is aborted, even by SIGKILL. Reading sources in a child
process would only move the wait to that child, for which a service manager waits too.

What can be promised is that the remains block nothing. `ingest/restart_during_hung_share` checks that the shutdown ends within 15 s, that a
new daemon runs and accepts files while the share still hangs, and that the old process exits with 0 once the share answers.

**A failure of the test.** Under the race detector on a loaded machine, three of its six hung reads reached their limit of 20 s before the local file was accepted. That
limit also counted the time to encode 5 MB, which a slow machine may do three times, because reads time out after 100 ms while another hangs. The test now has the same
workload and limit on a fake clock, which advances only while the local file really waits.
