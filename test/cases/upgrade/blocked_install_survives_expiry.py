#!/usr/bin/env python3
"""`expire` must give a push up (O24), but a file that cannot be renamed into the inbox blocks all later pushes for good.

Steps: inbox/instrument at the station is a mount point, as for an instrument's card or share. The base pushes a file into it. The
operator sees push_blocked, expires the push, and pushes another file. The script needs root.
Expected: the first push is applied, fails or is abandoned, and the second is applied.
Got: the rename fails with EXDEV at every retry, and the expiry is ignored. No file, settings, upgrade or log request is processed
again without a visit. A subdirectory that the node's user cannot write (EACCES) takes the same path in the code.
Control: inbox/instrument is a plain directory.
"""

import subprocess

from upgrade_harness import FLEET_DIRECTORY, IS_CONTROL, MOUNT_POINTS, Node, report_verdict, require_condition, wait_until, write_file

base, station = Node("base", "base").start_daemon(), Node("ridge", "station").start_daemon()
mount_point = station.directory / "inbox/instrument"
mount_point.mkdir(parents=True)
if not IS_CONTROL:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", mount_point], check=True)
    MOUNT_POINTS.append(mount_point)
first_push = base.push_files("ridge", write_file("instrument/calibration.csv", "content").parent)[0]
require_condition(lambda: station.visit_nodes(base) and ("push_blocked" in station.list_warnings()
                  or base.get_push_result(first_push, station).get("state") in ("applied", "failed")), "the station has tried the push")
base.run_command("expire", "--fleet", FLEET_DIRECTORY, first_push["id"])
second_push = base.push_files("ridge", write_file("schedule.txt", "content"))[0]
station.visit_nodes(base)
station.restart_daemon()  # This ends the retry interval of 1 minute.
is_applied = wait_until(lambda: station.visit_nodes(base) and (station.directory / "inbox/schedule.txt").exists(), 75)
report_verdict(is_applied, f"result of the later push: {base.get_push_result(second_push, station)}; warnings {station.list_warnings()}")
