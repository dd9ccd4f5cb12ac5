# A power cut loses a file that the rclone hook archived to a local disk

Finder: a tester (a model), with the script `power_cut_loses_file_archived_to_local_disk`.

Symptom: no copy was left. `move` had deleted the file at the base, and the station had freed its second copy.

Cause: rclone's local backend calls no fsync, and the base durably recorded the hook's success.

Fix: for a remote that rclone reports as `IsLocal`, the hook runs `sync -f` before it deletes or succeeds. A plain `sync` for
every remote was rejected, because it waits for unrelated disks. A local disk behind `crypt` does not report `IsLocal`, and a remote that
forbids renames is not asked, so neither is synced.

Cost: one rclone call and one syncfs for each upload to a local disk.

Test: the case in `uplink/`. It takes the hook from its checkout, so an old binary alone does not make it fail.
