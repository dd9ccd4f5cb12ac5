# B1: An outage made the rclone hook destroy the previous version

- **Found:** entry 1 of the uplink report, by an independent tester (a model).
- **Symptom:** After an outage of 20 s during an upload, the previous version existed nowhere.
- **Cause:** rclone's own retries shared one backup directory, so a partial upload replaced the backup.
- **Fix:** The hook uploads to `partial/ID` and then moves the file once, with a new backup directory for each attempt. It costs a remote move for each file.
- **Tests:** `test/cases/uplink/rclone_internal_retry_destroys_previous_version.py`. `TestRcloneHookKeepsThePreviousVersionWhenRcloneRetries`.

## Append-only remotes

An independent tester (a model) found that the move broke remotes which forbid renames or deletions, where the previous hook had worked for new paths. Every upload
stayed in `partial/`. Falling back after the failed move would upload each file twice and leave a copy for ever, and on S3 the move has already written the destination when
its deletion fails. So the hook first moves and deletes an empty file. It caches a success, and drops the cache if a move fails while the remote answers. A
failure is not cached, because an outage looks the same, and an append-only remote pays two more commands for each file. There the hook uploads in place,
with one attempt for each backup directory. B8 is unavoidable on such a remote if its uploads are not atomic.

Tests: `TestRcloneHookUploadsToAnAppendOnlyRemote`, `test/cases/uplink/append_only_remote_keeps_uploads_in_partial.py`.
