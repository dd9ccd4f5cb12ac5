# When a watched file is complete

Superseded by [detecting-writers](detecting-writers.md), for leases.

Seismic archivers append to a day file, close it when idle, and reopen it. Neither a close event nor a quiet period proves
completion, and every version travels whole. Cameras do the opposite: they overwrite one name, and each content matters.

The table is for a day file that is flushed every 5 minutes (288 flushes). The last row is the result of
`TestDayFileIsNotSentAfterEveryFlush`; the others are arithmetic and were not built.

| rule | versions | bytes sent / final size | cost |
| --- | --- | --- | --- |
| settle time of 1 min | 288 | 144.5 | |
| settle time of 1 h | 1 | 1 | every image waits an hour, and an overwritten one is never sent |
| 1 min, at most one version an hour | 25 | 12.6 | loses overwritten images |
| 1 min, then a version when the size doubles or after 1 h of quiet | 10 | 2.8 | the final version waits an hour |
| **1 min, doubled after each version that only appended** | 5 | 1.03 | the final version waits 8 min; the old prefix is hashed once per version |

The chosen rule needs no setting: it learns the writer's flush interval from a few small versions. An append is recognized
by the SHA-256 of the old prefix, so a camera's reused name keeps the short settle time. The count is in memory, and
a restart late in the day costs a few large versions.

The watcher polls. inotify sees nothing on network file systems, and would still need the scan after a restart and the
settle timer. It keeps no file of its own, because a second record of what is accepted could disagree with the station's after a crash.

## Second design: one identity, one test of completion

Field cases showed that the rules above lose data. A stalled upload was deleted with 100 kB of its 1 MB accepted. A camera
without a clock replaced a frame by one of equal size and time, which was never sent. A 100 MB file that was appended to
during every copy cost 1.7 GB of writes in 41 s and was never accepted. A station that woke for half its settle time accepted
nothing. All have one of two causes: size and modification time were taken for the content, or silence for the end.

**Identity.** Only the last row was built.

| option | cost |
| --- | --- |
| hash every file at each start | reads the whole archive at every boot, 12 TB after a month |
| store the inode and change time in the history | a `chmod` or a remount would need a new entry for each file |
| **a cache from (path, size, both times, inode) to the hash that the file had** | 29 bytes on disk per file; one read of the archive after the upgrade |

The first design refused a state file because it could disagree with the station. The cache cannot: an entry counts only
while the station's newest version has its hash, and a lost entry costs one read. It also replaced the record that was kept
for each pending file. `TestMemoryPerFileIsBounded` holds an accepted file to 80 bytes of heap and a waiting one to 400.

The change time has two holes. FAT has none, so files there are compared daily. A second write to a dirty mapped page changes no
time at all, so a file that had a writer when it was accepted is compared again when the writer has gone.

**Removal.** Searching `/proc/*/fd` needs `CAP_SYS_PTRACE`, misses mappings and is outdated when it returns. A read lease is atomic
and reports a later writer too. The kernel also grants one on FUSE mounts whose writers are elsewhere, so only listed local file
systems count. Renaming aside into a subdirectory would have kept long names whole, but `mkdir` fails on a full disk, which is when
removal matters.

Should an open writer also delay sending? A logger that never closes its files would then wait 25 h for each, so the file is sent
and marked unfinished instead.

**Overwritten frames.** Accepting every closed file at once would send a database that changes each second at every scan. Four
samples of 1 KiB tell a new frame from an append, a preallocated upload or a local edit. The first frame is lost to learning that, and is
counted. The first rule took a small SAC file for a frame, because its rewritten header was most of it.

**A hung share.** A watchdog on the scan would have raised the warning, but blocked workers would still have held the store's six
streams and stopped the other directories. So each operation has a timeout, and reads go through a buffer that can be abandoned.
A goroutine for every `lstat`, with the ignore patterns tested against every ancestor, made a scan cost 21.6 µs of CPU per file
(`BenchmarkScanOfDeliveredFiles`, one run on a busy 2-core VM). Batches of 64 and one test per entry, measured only together, gave 9.9 µs.
