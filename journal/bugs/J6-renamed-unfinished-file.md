# J6: a renamed unfinished file kept its day incomplete

An independent tester (a model) found it in entry 21 of the ingest report. A recorder paused while it wrote `trace.active`, and renamed it to `trace.mseed` after closing it. Every byte arrived, but
the day stayed "delivered only unfinished" for good, because only a later version of the same path ended that state.

**Attempt, undone.** The watcher remembers the inode of each unfinished version. When it accepts that inode under another path, it hashes the start of the file. If that equals the unfinished version, the station saves both IDs and
reports them to the base. Each end disregards the unfinished version once its successor is delivered. The base's copy under the old name stays.

**Rejected.** The base could compare the two files itself, but a hook may have moved both. The disappearance of the old name is no evidence, because a deleted file has lost its end.
A finished version under the old name would upload every file twice.

**Why it was undone.** A tester (a model) had a log purged after only its column header had arrived. Two days later a new log with the same header reused the inode, and both ends called the first day complete.
The wrong guess was that an equal prefix tells a rename from a reused inode: headers repeat, and an empty version matches every file. Forgetting an inode at the first scan that misses it would still be wrong for a logger that deletes and creates
between two scans. The attempt also missed a file whose header is finalized, one that moves to another watch, and a rename during a downtime.

**State.** Open, since a day that wrongly stays incomplete is the lesser fault. Another attempt needs a saved identity that is never reused, such as the inode with its generation. The `renamed` entry was never released.

**Tests.** `TestRenamedFileCompletesItsUnfinishedVersion/complete` and the case `renamed_open_file_keeps_day_incomplete` are expected failures.
