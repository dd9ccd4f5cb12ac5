#!/usr/bin/env python3
"""After the runbook's restore, no other user can read the base's delivered files. Needs root.

Steps: a base with the default output directory delivers a file, which a user of the node's group reads. The base is backed up
and restored by the runbook, with `--salvage`.

Expected: delivered files are readable as `file_mode` says (C8), by programs in the node's group (docs/deployment.md#start-a-node).
Got: `backup` creates its directory with mode 0700, and `cp -a` gives that mode to NODE. `recover` prints `done`.
CONTROL=1: the base is only restarted.
"""
import os
import subprocess

from operator_harness import IS_CONTROL, WORK_DIRECTORY, Node, generate_content, report_verdict, require_condition

READER_USER_ID = 65534
os.umask(0o022)
WORK_DIRECTORY.chmod(0o750)
base, station, truck = Node("base", "base"), Node("station", "station"), Node("truck", "relay")


def is_readable() -> bool:
    return subprocess.run(["cat", "base/delivered/station/trace"], user=READER_USER_ID, group=os.getgid(), capture_output=True).returncode == 0


station.send_file("trace", generate_content())
truck.visit_nodes(station, base, station)
require_condition(is_readable, "the other user reads the file", 10)
base.run_command("backup", "backup")
if IS_CONTROL:
    base.stop_daemon()
    base.start_daemon()
else:
    base.restore_backup("backup", "--salvage", f"{base.directory}.damaged")
base.recover_until_done(lambda: truck.visit_nodes(base, station, base), "resume").check_returncode()
require_condition((base.directory / "delivered/station/trace").exists, "the file is salvaged", 1)
report_verdict(is_readable(), f"NODE has mode {base.directory.stat().st_mode & 0o777:o}; readable by the group: {is_readable()}")
