# A restored base never uploaded a pending file as current

**Found by** `history_check.py`, which a tester, a model, wrote: seeds 91102, 91103, 91300 and 91303, each with a hook that deletes its file and a `recover --salvage`.

**How it showed.** `recover` delivered files a second time that the hook had uploaded. In 91300 the station could not rebuild three of them, so they stayed unarchived, and the remote had them only under the names of old versions.

**Cause.** The first guess was that the base forgets a run which ends as it is stopped. The record shows otherwise: the successful run came just after the restart, with `COURIER_IS_CURRENT=false`, and a second one later with `true` and a missing file.
A restored base announces a pending file as not current until its station has answered, and then again. A file that arrives during that wait has a second link in `unconfirmed/` for that second run. One that already had its path has none, so
the first run deleted the only copy. With a hook that leaves stubs, the base skipped the second run and called the file archived.

**Fix.** The base keeps the [upload copy](B4-forgotten-uploads.md#the-interrupted-run) of such a file until its last run. Delaying the first run instead would leave the backlog on one disk until each station has answered.

**Cost.** The backlog's space is freed only after the answer. A restored station answers with a resend, which a full base could never take, so the base keeps no copy of a file above a quarter of its available space. Such a file still needs `recover`.

**Tests.** `TestFileThatWasPendingAtARestoreIsUploadedAsCurrentAfterItsRemoval` fails without the fix.

**The other violations of those seeds.** The rule `id-written-once` compared the inodes of all runs for one ID, so it took the repeat of an interrupted run with an upload copy for a second delivery. It now leaves out a file in `uploading/ID/run/`.
Seven of the ten repeats in 91303 were no resends: a station that had lost its store accepted the files again, and the restored base delivered them under their new IDs.

Another tester, a model, found the bug independently (`restored_base_never_uploads_moved_file_as_current` and `restored_base_archives_stubbed_backlog_as_not_current`).
The second script made me notice that a stub without a kept copy was still archived without a run as current. It now stays unarchived, so `recover` fetches it (`TestStubWithoutAnUploadAsCurrentIsNotArchived`).

**Since the [import](../restore-by-import.md).** The hook now waits, so no file needs a second run. The tests above are no longer expected to fail.
