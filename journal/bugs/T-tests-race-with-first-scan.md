# Tests raced with a station's background work

CI found the first failure, at 9e636f7. I found the others by repeating each of the 1,104 tests under `internal/` on an overloaded
32-core machine: 235,000 plain runs, and about 200,000 with a runtime overlay in which one mutex operation in 150 stalls for up to 38 ms.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestDayIsIncompleteIfTheBaseLosesAnUnarchivedFile` | The contact began before the first scan had ended, so the day was rightly `unknown`. | `roletest` waits for the first scan whenever it starts a station. |
| `TestDayWithOnlyAnUnfinishedFileIsIncomplete` | Seen once. Probably the first scan ran late, between a step of the clock and an append, and took the file for settled. | The same. |
| `TestRefusalOutlastsAnUndetectedRestore` | Its known bug did not show in 10 of 1,000 runs. A scan skips a file whose retry is running, so the refusal outlasted the restart. | A second scan. |
| `TestHungFileSystemIsReportedAndRecovers` | A healthy operation can exceed the timeout of 20 ms too. | Simulated time. |

Afterward the first and third passed 1,200 runs with the overlay, and the fourth 300. No assertion changed.

My first guess was a late start of `Service.Run`. A delay of 300 ms there failed nothing, because a contact waits for the watcher's
increments. Only a scan that has not ended by then shows the race.

Two watcher tests also failed whenever `TMPDIR` was on tmpfs, where the watcher rereads files by design. They now skip themselves there.
