# J6: a renamed unfinished file kept its day incomplete

An independent tester (a model) found it in entry 21 of the ingest report. A recorder paused while it wrote `trace.active`, and renamed it to `trace.mseed` after closing it. Every byte arrived, but
the day stayed "delivered only unfinished" for good, because only a later version of the same path ended that state.

**Fix.** The watcher remembers the inode of each unfinished version. When it accepts that inode under another path, it hashes the start of the file. If that equals the unfinished version, the station saves both IDs and
reports them to the base. Each end disregards the unfinished version once its successor is delivered. The base's copy under the old name stays.

**Rejected.** The base could compare the two files itself, but a hook may have moved both. The disappearance of the old name is no evidence, because a deleted file has lost its end.
A finished version under the old name would upload every file twice.

**Cost.** One more read of the unfinished part, and two IDs per rename in `missing-days` and in the station's exceptions. Both ends need this release.

**Left.** The day stays incomplete if the station restarts between the rename and the acceptance, since inodes are not saved. It becomes incomplete again after 10,000 later renames, or if the station loses its store.

**Tests.** `TestRenamedFileCompletesItsUnfinishedVersion`, and the case `renamed_open_file_keeps_day_incomplete`.
