# An output tree on ext4 without a journal

## Problem

[Power cuts under load](operator-check-of-small-and-large-files.md#torn-renames-without-a-journal) lost acked files on such a disk in two ways. A rename could leave neither name, which was repaired only
after a reboot with a right clock. And a cut in the split of a directory's block took 211 names that had been synced long before. In both cases `e2fsck` found the inodes, whose content was intact, and put them into `lost+found`.

## Options

| Option | Verdict |
| --- | --- |
| Delay the ack, or make the station keep its copy, until the directory is stable | Useless. A directory can split at any later delivery, so no time is safe. |
| Prevent the split | Impossible. ext4 indexes every directory that outgrows one block. |
| Keep a second link to each file | Not built. An uplink's removal would free no space, and would look the same as the damage. |
| Refuse the disk | Not built. It would stop running bases, and the root disks of many VMs are of that kind. |
| A permanent warning | Not built. It would make each such base unhealthy for good. `init`, a row of `status`, a metric and an alert rule name the cause and the remedy instead. |
| **Copy the files back from `lost+found` at each start** | Chosen. It is the only evidence that tells a lost file from one that an uplink took. |
| **Record the mount, instead of comparing the staging journal's time with the boot** | Chosen. It needs no clock, and covers a disk that loses its power while the machine runs. |

A file is recognized by its SHA-256 and the second of its modification time. It is copied and not moved, so the base needs only to read the directory, and changes nothing of other programs.
The base lists the paths that it has examined, or each start would repeat a file that the uplink has taken since.

The mount's identity is the boot ID and the inode number of the file system's attribute in sysfs. `STATX_MNT_ID_UNIQUE` changes with each mount namespace, which systemd makes at each start of the service,
so every SIGKILL would have counted as a power cut.

`fixed/power_cut_tears_directory_without_journal` erases one block of a real directory. `e2fsck` moved 134 of 999 files, and the next start restored exactly those.

## What remains

- `lost+found` belongs to root with mode 0700, so a base under its own user restores nothing until an operator grants access. It logs that after each new mount. The files wait there meanwhile.
- Nothing is restored before `e2fsck` has run. It deletes an empty file that has no name, which only `verify` then shows. The case had one at first, and failed whenever that was in the erased block.
- A member of a base group gets neither repair, because its recovery does not run on the plain file system. The other members have the files.
- Two files with the same content and time are both restored if one was lost and the other taken.
