# B9: On S3, a displaced file or directory stayed current

An independent tester (a model) turned a directory into a file and the reverse (entry 20 of the uplink report). The bucket kept both in `files/`, and MinIO hid the newer one from
listings. The rclone hook looked for a conflict only after a failed upload, and a bucket accepts both keys.

The hook now asks rclone once whether the remote is a bucket. If so, it looks up all ancestors in one command and lists the path in another before it publishes a file, and
walks the path only if either finds something. Walking always would cost one command for each level. The report proposed a variable from the base, but a restored base does not
know every path that the remote has. The cost is two more commands for each file on a bucket, and one for each level for a new version.

A bucket that forbids deletions keeps the displaced entry. So does an ancestor whose name has a newline, which the list of ancestors cannot hold.

Tests: `TestRcloneHookMovesAConflictInABucketBeforeItPublishes`, `test/cases/uplink/object_store_keeps_displaced_files.py` with rclone 1.73.
