#!/usr/bin/env python3
"""On a full disk, `recover` says that a station's intact store does not open, and offers only to replace it.

Promise: `recover` says what it found and what is lost (O6), and a node starts on a full disk (docs/security.md#the-local-api).
Steps: a station accepts a file, another program fills its disk, and the operator stops it and runs `recover`, as the
remedy of `store_error` says. The case then starts the station, to prove that its store opens.
Got: "the store does not open", exit code 1, and the step replace-store, which loses the undelivered files. Only the last
sentence of that step names a full disk as a possible cause.
Cause: daemon.DryRun keeps its overlay in dry-run.tmp on the full disk, and recovery.recoverStore takes that ENOSPC for damage.
CONTROL=1: the disk is not filled. The case needs root.
"""
import subprocess

from operator_harness import IS_CONTROL, MOUNT_POINTS, WORK_DIRECTORY, Node, generate_content, report_verdict

MOUNT_POINTS.append(WORK_DIRECTORY / "station")
MOUNT_POINTS[0].mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8M", "none", "station"], check=True)
station = Node("station", "station")
station.send_file("trace", generate_content())
if not IS_CONTROL:
    subprocess.run(["cp", "--sparse=never", "/dev/zero", "station/other-data"], check=False, capture_output=True)
station.stop_daemon()
output: str = station.run_recover().stdout
station.start_daemon()
report_verdict("replace-store" not in output, f"recover offers replace-store: {'replace-store' in output}; "
               f"the station then starts and lists {[(file['path'], file['state']) for file in station.list_files()]}")
