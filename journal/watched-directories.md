# When a watched file is complete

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
