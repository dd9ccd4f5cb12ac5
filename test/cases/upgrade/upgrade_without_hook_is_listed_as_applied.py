#!/usr/bin/env python3
"""`status --fleet` lists an upgrade as `applied` ("the push took effect") at a node that has never run it (O29, U6).

Steps: the two commands of docs/runbook.md#fleet-upgrade, while one watched directory of the station is missing. The station
therefore refuses the inbox_hook.
Expected: the upgrade is `failed` there, as at a first node without a hook, or the station runs the new binary.
Got: the upgrade is `applied`, and the station runs its old binary.
Control: the watched directory exists.
"""

from push_harness import install_upgrade_hook, wait_for_result, write_upgrade
from upgrade_harness import COURIER, IS_CONTROL, WORK_DIRECTORY, Node, report_verdict

camera_directory = WORK_DIRECTORY / "camera"
if IS_CONTROL:
    camera_directory.mkdir()
base, truck = Node("base", "base").start_daemon(), Node("truck", "relay").start_daemon()
station = Node("ridge", "station", config=f'[[watch]]\ndirectory = "{camera_directory}"').start_daemon()
truck.visit_nodes(base, station, base)
base.push_settings("all", install_upgrade_hook())
stages = base.push_files("all", write_upgrade(COURIER))
wait_for_result(base, stages[0], truck)
result = wait_for_result(base, stages[-1], station, truck)
is_upgraded = any(station.directory.glob("bin/*/courier"))
report_verdict((result["state"] == "applied") == is_upgraded, f"result of the upgrade: {result}; the station has a pushed binary: {is_upgraded}")
