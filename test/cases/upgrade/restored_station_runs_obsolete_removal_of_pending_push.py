#!/usr/bin/env python3
"""At a restored node, a watch that a later push replaces removes no source (docs/push.md#settings; O21, O24).

Steps: the fleet has a second station that is not in service, so pushes to the role stay pending. After a backup of ridge, the base
pushes a watch with remove_when = "accepted", and later the same watch with "never". ridge is restored from the backup.
Expected: ridge, which gets both pushes in one contact, keeps a source that was written under "never".
Got: it runs with the first push until its restart for the second, and deletes the source.
Control: there is no second station, so both pushes are settled and then replayed.
"""

import shutil
import subprocess

from push_harness import require_applied
from upgrade_harness import IS_CONTROL, WORK_DIRECTORY, Node, report_verdict, require_condition, write_file

base, station = Node("base", "base").start_daemon(), Node("ridge", "station").start_daemon()
if not IS_CONTROL:
    Node("spare", "station")
watched_directory, backup_directory = WORK_DIRECTORY / "camera", WORK_DIRECTORY / "backup"
watched_directory.mkdir()
station.visit_nodes(base)
station.stop_daemon()
subprocess.run(["cp", "-a", station.directory, backup_directory], check=True)
station.start_daemon()
for remove_when in ("accepted", "never"):
    push = base.push_settings("station", f'[[watch]]\ndirectory = "{watched_directory}"\nsettle_time = "1s"\nremove_when = "{remove_when}"')
require_applied(base, push, station)

station.stop_daemon()
source = write_file("camera/keep.raw", "written under remove_when = never")
shutil.rmtree(station.directory)
subprocess.run(["cp", "-aT", backup_directory, station.directory], check=True)
station.run_command("recover")
station.start_daemon()


def has_newest_settings() -> bool:
    station.visit_nodes(base)
    return station.get_status().get("applied", {}).get("config_sequence") == push["sequence"]


require_condition(has_newest_settings, "ridge has applied the second push again", 120)
report_verdict(source.exists(), f"source exists={source.exists()}")
