# An uplink hook that overwrites nothing

## Problem

The hook moved the previous remote version to `versions/replaced-by-FILE_ID/`. A hook can run twice, and rclone replaces a file in its backup
directory without a backup. The second run therefore moved the new version over the old one, which with `move` then existed nowhere.
The upload also failed for ever once a file had become a directory, or the reverse.

## Options

| option | outcome |
| --- | --- |
| Skip the upload if the remote file is equal. | Not built. Without a common hash, `--checksum` compares only sizes, and comparing bytes downloads each file. An interrupted upload would still replace the backup. |
| Upload without a backup if this ID's backup exists. | Not built. A restored base can repeat the hook of version 2 after version 3 was uploaded, and would destroy version 3. |
| Upload under a temporary name, then rename twice. | Not built. A rename on an object store is a copy, and it has the previous fault too. |
| A random suffix on the backup directory of each run. | Chosen. It needs no further request, and no run can touch another's backup. A repeat leaves one redundant copy. |

The hook looks for a file or directory in its way only after an upload has failed, so an ordinary upload is still one rclone command.
`TestRcloneHookKeepsEveryVersion` uses rclone's local backend. No object store was tested.
