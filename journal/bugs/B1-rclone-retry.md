# B1: An outage made the rclone hook destroy the previous version

- **Found:** entry 1 of the uplink report, by an independent tester (a model).
- **Symptom:** After an outage of 20 s during an upload, the previous version existed nowhere.
- **Cause:** rclone's own retries shared one backup directory, so a partial upload replaced the backup.
- **Fix:** The hook uploads to `partial/ID` and then moves the file once, with a new backup directory for each attempt. It costs a remote move for each file.
- **Tests:** `test/cases/uplink/rclone_internal_retry_destroys_previous_version.py`. There is no Go test.
