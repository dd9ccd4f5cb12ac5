# B3: A damaged or replaced file was archived

- **Found:** entry 3 and 14 of the uplink report, by an independent tester (a model).
- **Symptom:** The station deleted the last intact copies.
- **Cause:** The base compared only size and time, and only before the hook.
- **Fix:** The base hashes the file before each run, and afterwards if its stamp has changed. With `move`, the rclone hook compares inode and checksum before it deletes. It costs one read, or three with `move`. Bytes that replace a file during its upload still reach the remote, but are not called archived. Another hook that deletes the file must check for itself.
- **Tests:** `TestEditedFileIsNotArchived`, `test/cases/uplink/hook_archives_damaged_file.py`.
