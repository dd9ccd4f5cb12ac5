# B8: Timeouts left truncated files under real names

- **Found:** entry 19 of the uplink report, by an independent tester (a model).
- **Symptom:** Killed runs left truncated files in `files/` and `versions/`.
- **Cause:** rclone 1.60 writes in place.
- **Fix:** The hook uploads to `partial/ID`, as for B1.
- **Tests:** `test/cases/uplink/hook_timeout_leaves_truncated_remote_files.py`. `TestInterruptedRcloneHookLeavesNoTruncatedVersion`.
