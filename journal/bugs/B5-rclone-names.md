# B5: The rclone hook failed for some names, or uploaded another file

- **Found:** entry 21 of the uplink report, by an independent tester (a model).
- **Symptom:** A name with U+201B was never uploaded.
- **Cause:** rclone decodes its path arguments.
- **Fix:** rclone reads through a symbolic link with a plain name, and the hook escapes the remote path. A killed run leaves that link in the temporary directory.
- **Tests:** `TestRcloneHookUploadsNamesThatRcloneEncodes`, `test/cases/public/rclone_hook_special_names.py`.
