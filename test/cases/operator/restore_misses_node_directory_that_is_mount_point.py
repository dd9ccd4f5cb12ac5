#!/usr/bin/env python3
"""The runbook's restore does not restore a node whose directory is the mount point of its disk.

Promise: copying a backup back and running `recover` restores the base (O5), and the runbook works as written (O40).
packaging/mount-node-disk supports a disk at the node directory itself.
Steps: such a base is backed up, and its disk is replaced and mounted. The commands of docs/runbook.md#recover-a-node follow.
Got: `mv` fails with "Device or resource busy", and `cp -a` puts the backup in NODE/backup. `recover` then reports that the node
has no usable key, and directs the operator to enroll a new one, without the backup's history and settings.
Cause: the block assumes that NODE can be renamed, and its `cp` lacks -T.
CONTROL=1: the node directory is a plain directory. The case needs root.
"""
import os
import re
import shutil
import subprocess
from pathlib import Path

from operator_harness import IS_CONTROL, MOUNT_POINTS, WORK_DIRECTORY, Node, report_verdict


def attach_empty_disk(directory: Path) -> None:
    if IS_CONTROL:
        shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(exist_ok=True)
    if not IS_CONTROL:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32M", "none", directory], check=True)
        MOUNT_POINTS.append(directory)


runbook: str = (Path(os.environ["COURIER_PACKAGING"]).parent / "docs/runbook.md").read_text()
commands: str = re.findall(r"## Recover a node.*?```sh\n(.*?)```", runbook, re.DOTALL)[0]
attach_empty_disk(WORK_DIRECTORY / "base")
base = Node("base", "base")
base.run_command("backup", "backup")
base.stop_daemon()
attach_empty_disk(base.directory)
subprocess.run(["bash", "-c", "systemctl() { :; }\n" + commands], env=os.environ | {"NODE": str(base.directory), "BACKUP": "backup"}, check=False)
result = base.run_recover("--approve", "new-store")
report_verdict(result.returncode == 0, f"recover exits {result.returncode}; the node directory has {sorted(os.listdir(base.directory))}")
