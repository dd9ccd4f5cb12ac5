# Three faults of watching a file from outside

**Found by.** Reviews of the journal and of the documents' history. All three are open. The options were weighed by argument, unless a test is named.

**C10: a snapshot inside a commit.** `TestSnapshotIsNotTakenInsideADatabaseCommit` is an expected failure. The bytes of a file do not say whether its writer is between two writes that belong
together. Refusing a snapshot under a write lock would stop every program that keeps one for life. SQLite shows its commits in other files, and [is covered](C10-sqlite-commit.md). A block that
changes and changes back between its two reads leaves no trace that a reader can see; only a snapshot of the file system excludes it.

**C13: a closed frame is overwritten unsent.** `TestClosedFrameThatAScanHasSeenIsDelivered` is an expected failure. Accepting what a scan finds closed is `settle_time = 0`, which gives a logger that closes its file a
finished version at every scan. A trial that accepted a file after two equal scans made the test pass, and failed nine tests of the watcher. A file that never settles got 25 versions instead of 2. Keeping a private copy of each waiting file doubles the writes of every station for the first frame of one camera, since later frames do not wait. The lease that can fail a nonblocking
`open` has [no unprivileged alternative](../detecting-writers.md).

**H9: the same bytes unfinished and then finished.** `TestFinishedVersionDoesNotRepeatTheBytesOfAnUnfinishedOne` is an expected failure. The hook must get the finished file, and a hook that moves files has taken the
unfinished one away, so for it the second delivery is necessary. Where the file is still there, the base could revise its history entry instead. The tree already ends with one copy, and the second version carries at most 512 bytes if it is a delta.

A second look at H9, also by argument only: when `max_delay` ends, a file that gets no more bytes looks like one whose writer pauses, so the unfinished version must be sent. Without the second delivery, the file
would stay unfinished for the hook and for its day. Revising a delivered entry instead touches the history, the hook's queue and restores, which is no small change.
