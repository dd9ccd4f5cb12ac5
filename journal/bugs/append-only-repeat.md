# An append-only remote never accepted a repeated run

A tester, a model, found this as entry 2 of its report on hooks (`test/cases/uplink/append_only_remote_never_archives_repeated_upload.py`). The base restarted after the remote had the whole file and before the
hook had ended. Every repeat failed, so the file was never archived.

The hook uploads with `--ignore-times --backup-dir`, so rclone first moves the remote file, which such a remote refuses.

After a failed upload to an append-only remote, the hook now downloads the remote file and succeeds if it has `COURIER_SHA256`. `--checksum` would not do: without a hash at the remote it compares
only sizes, and would take an older version for the upload. The cost is one download for each failed run, which includes each retry of a new version that the remote cannot take.

`TestRcloneHookRepeatsAnUploadToAnAppendOnlyRemote` fails without the fix.
