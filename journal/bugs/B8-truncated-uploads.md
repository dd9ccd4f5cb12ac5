# B8: Timeouts left truncated files under real names

- **Found:** entry 19 of the uplink report, by an independent tester (a model).
- **Symptom:** Killed runs left truncated files in `files/` and `versions/`.
- **Cause:** rclone 1.60 writes in place.
- **Fix:** The hook uploads to `partial/ID`, as for B1.
- **Tests:** `test/cases/uplink/hook_timeout_leaves_truncated_remote_files.py`. `TestInterruptedRcloneHookLeavesNoTruncatedVersion`.

## An outage during the probe

An independent tester (a model) found that the support for append-only remotes (see B1) had brought this back. Any failure of the probe selected the upload in place, so an
outage that ended just after the probe let the same run leave a truncated file in `files/`.

The hook now fails if it cannot create or find its probe file. It uploads in place only after three failed moves or deletions, each between two commands that succeeded. One check after
one failure would not do, since the outage can end between them. I did not parse rclone's messages, which differ for each backend. A link that fails in exactly that
alternation, or a server that fails only moves for a while, still passes for append-only. Such a remote now costs at least seven commands for each file instead of two, and one that rejects
an empty file in `partial/` no longer works.

Tests: `TestRcloneHookDoesNotUploadInPlaceAfterAnOutageDuringItsProbe`, `test/cases/uplink/outage_during_probe_truncates_remote_file.py`.
