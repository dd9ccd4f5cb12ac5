#!/usr/bin/env python3
"""A disk that drops out and returns is not mounted again if its fstab line has x-systemd.automount, or where it is bind-mounted.

Promise: the package mounts any disk of the fstab again after it has dropped out, except a `noauto` one (O39).
Steps: /dev/sdy has vanished while a node has files open on it, and has returned as /dev/sdz. packaging/remount-disk runs with the
real findmnt on that fstab and mount table. Its umount and systemctl are mocks.
Got: the dead mount stays in place, so the node never reaches its disk again.
Cause: `findmnt --first-only` returns the autofs mount under the dead one, whose source "systemd-1" is no device. And the script
selects only the fstab lines whose source is the device, so it never sees a bind mount.
CONTROL=1: the fstab has only a plain line with `nofail`.
"""
import os
import shutil
import subprocess
from pathlib import Path

from operator_harness import IS_CONTROL, WORK_DIRECTORY, report_verdict

PLAIN_ENTRY: str = "/dev/sdz /mnt/data ext4 nofail 0 2\n"
DEAD_MOUNT: str = "31 1 65:128 / /mnt/data rw - ext4 /dev/sdy rw\n"


def is_dead_mount_detached(fstab: str, mount_table: str, target: str) -> bool:
    Path("fstab").write_text(fstab)
    Path("mountinfo").write_text("1 0 254:0 / / rw - ext4 /dev/root rw\n" + mount_table)
    result = subprocess.run(["bash", os.environ["COURIER_PACKAGING"] + "/remount-disk", "/dev/sdz"], capture_output=True, text=True, check=True,
                            env=os.environ | {"PATH": f"{WORK_DIRECTORY}/mocks:{os.environ['PATH']}"})
    return any(line.startswith("umount") and line.endswith(target) for line in result.stdout.splitlines())


os.mkdir("mocks")
FINDMNT_SCRIPT: str = f'case $* in *--fstab*) table=fstab ;; *) table=mountinfo ;; esac; exec {shutil.which("findmnt")} --tab-file $table "$@"'
for name, script in {"findmnt": FINDMNT_SCRIPT, "umount": 'echo "umount $*"', "systemctl": 'echo "systemctl $*"'}.items():
    Path("mocks", name).write_text(f"#!/bin/sh\n{script}\n")
    Path("mocks", name).chmod(0o755)
results: dict[str, bool] = {"plain": is_dead_mount_detached(PLAIN_ENTRY, DEAD_MOUNT, "/mnt/data")}
if not IS_CONTROL:
    results["automount"] = is_dead_mount_detached(PLAIN_ENTRY.replace("nofail", "nofail,x-systemd.automount"),
                                                  "30 1 0:40 / /mnt/data rw - autofs systemd-1 rw\n" + DEAD_MOUNT.replace("31 1", "31 30"), "/mnt/data")
    results["bind"] = is_dead_mount_detached(PLAIN_ENTRY + "/mnt/data/courier /var/lib/courier none bind,nofail 0 0\n",
                                             DEAD_MOUNT + "32 1 65:128 /courier /var/lib/courier rw - ext4 /dev/sdy rw\n", "/var/lib/courier")
report_verdict(all(results.values()), f"the dead mount is detached: {results}")
