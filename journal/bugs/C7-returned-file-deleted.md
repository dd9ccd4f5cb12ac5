# The fix of C7 deleted a returned file unsent

**Found by.** An independent tester (a model) who tried to break the fix of [C7](C7-watcher-reverts-send.md). It found two faults.

**How it showed.** A watched file was delivered and removed, `send` delivered a correction under its path, and `prune` deleted the
first version. The operator then moved a copy of the original into the watch to revert the correction. The watcher deleted it without
sending it. Separately, after a watch had moved under the same prefix, the station read its whole history for each changed file: 546 MB
for 2,000 files and a history of 263 kB.

**Cause.** The fix asked whether the file *equals* the last version from its source. The right question is whether it has *stayed
unchanged* since, and equal content cannot answer that. The history has no index by source, so the question also cost a scan, and it was
asked for every file whose newest version had another source path.

**Fix.** A file counts as superseded only if the watcher has a verification for its present fingerprint, which includes the inode and
the change time. Any other file is offered as usual, with no lookup. For a superseded one the station hashes the file and finds its version
in the index by content. FAT has no saved verifications, so the state file now keeps their digests as annotations. Those show only that the
file was accepted, and the content is still compared.

**Cost.** A superseded file is read once for each start. A `chmod`, a new hard link or the loss of the watch state makes it a new
version again, and the correction goes to `versions/`. The stamp cannot tell those from a file that left and returned between two
scans, and sending is the error that deletes nothing. [A later fix](C7-correction-reverted.md) removed that cost. Release 0.3.0 rejects an annotation record, so after a rollback it warns and compares the files again.

**Tests.** `TestFileThatReturnsAfterASendTakesThePath`, `TestChangedFilesOfAMovedWatchNeedNoLookup`,
`TestUnchangedFileOnFATDoesNotRevertSentVersion`, and the cases `ingest/returned_file_is_deleted_unsent` and
`ingest/moved_watch_scans_history_per_file`, which now reads 2.9 MB for 500 files.

**Wrong guess.** I first meant to offer the file whenever the index has no version for it. The index omits expired versions, so expiring
a bad file and sending a correction would have been undone at the next start. Such a file now counts as expired, and is neither sent nor removed
(`TestExpiredWatchedFileDoesNotRevertSentVersion`).

**Later faults.** A second tester (a model) broke this fix twice. A disk whose mount point udisks removes looked deleted, so the watcher dropped its verifications, and an old file reverted
a correction when the disk returned. Each file on a disk below the root now has an annotation, which stays while that mount point is missing, for up to 100,000 scans of one run
(`TestRemountedFileDoesNotRevertSentVersion`). That costs about 50 bytes of memory for each such file. And a file that returned after `send` had displaced its directory was taken for its
delivered version and deleted. A displaced file with a new fingerprint is now accepted again; two unchanged sources still do not take turns (`TestFileThatReturnsAfterItsDisplacementTakesThePath`).
