#!/usr/bin/env python3
"""A base that is restored from a backup on an exFAT disk runs with a key that every user can read. Needs root and exfat-fuse.

Steps: `backup` writes to a USB disk with exFAT, as in its help. The base is restored from there by the runbook.

Expected: key files have mode 0600 (S7).
Got: `identity.pem`, which decrypts every file, has the mode that the mount invents, and nothing reports it.
CONTROL=1: the backup is on the file system of the temporary directory.
"""
import subprocess

from operator_harness import IS_CONTROL, MOUNT_POINTS, WORK_DIRECTORY, Node, report_verdict

disk = WORK_DIRECTORY / "usb"
disk.mkdir()
if not IS_CONTROL:
    with open("image", "wb") as image:
        image.truncate(64 << 20)
    subprocess.run(["mkfs.exfat", "image"], check=True, capture_output=True)
    subprocess.run(["mount", "-t", "exfat-fuse", "-o", "loop", "image", disk], check=True, capture_output=True)
    MOUNT_POINTS.append(disk)
base = Node("base", "base")
base.run_command("backup", disk / "backup")
base.restore_backup(str(disk / "backup"))
base.run_command("config", "check")
key_mode, directory_mode = (path.stat().st_mode & 0o777 for path in (base.directory / "identity.pem", base.directory))
report_verdict(key_mode == 0o600, f"identity.pem has mode {key_mode:o} and NODE {directory_mode:o}; warnings: {base.list_warnings()}")
