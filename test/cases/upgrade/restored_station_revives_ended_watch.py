#!/usr/bin/env python3
"""An older push replaces nothing of a newer one, and at a restored node a watch that a later push ends removes no source (O21, O24).

Steps: after a backup of the station, the base pushes a watch with remove_when = "accepted". Later it pushes `unwatch` for that
directory. The station is restored from the backup before the relay with the second push arrives.
Expected: the station does not watch the directory, and a file in it stays.
Got: the station refuses `unwatch` for good, because it lacks the watch. One round trip later it applies the replay of the
first push, sends the file and deletes it.
Control: the station is not restored.
"""

import shutil
import subprocess

from push_harness import require_applied, wait_for_result
from upgrade_harness import IS_CONTROL, WORK_DIRECTORY, Node, report_verdict, wait_until, write_file

base, station, truck = (Node(name, role).start_daemon() for name, role in (("base", "base"), ("ridge", "station"), ("truck", "relay")))
watched_directory, backup_directory = WORK_DIRECTORY / "camera", WORK_DIRECTORY / "backup"
watched_directory.mkdir()
truck.visit_nodes(station, base)
station.stop_daemon()
subprocess.run(["cp", "-a", station.directory, backup_directory], check=True)
station.start_daemon()

watch_push = base.push_settings("ridge", f'[[watch]]\ndirectory = "{watched_directory}"\nsettle_time = "1s"\nremove_when = "accepted"')
require_applied(base, watch_push, station, truck)
unwatch_push = base.push_settings("ridge", f'unwatch = ["{watched_directory}"]')
if not IS_CONTROL:
    station.stop_daemon()
    shutil.rmtree(station.directory)
    subprocess.run(["cp", "-aT", backup_directory, station.directory], check=True)
    station.run_command("recover")
    station.start_daemon()
results = [wait_for_result(base, push, station, truck) for push in (unwatch_push, watch_push)]

source = write_file("camera/keep.raw", "written after unwatch")
is_watched = str(watched_directory) in (station.directory / "courier.toml").read_text()
is_deleted = is_watched and wait_until(lambda: not source.exists(), 30)
report_verdict(not is_watched, f"watched={is_watched}, source deleted={is_deleted}; results of unwatch and watch: {results}")
