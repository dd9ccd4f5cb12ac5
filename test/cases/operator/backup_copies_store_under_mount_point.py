#!/usr/bin/env python3
"""`backup` exits 0 without any history if the store's disk is not mounted and the enrollment's empty store shows instead. Needs root.

Steps: after `init node`, NODE/store is copied to a data disk, which is mounted over it. The output and work directories are on the
archive disk. Two relays take a file, and one delivers it. The data disk is absent when a scheduled `backup` runs.
The site is then destroyed, the backup is restored by the runbook, and the other relay calls.

Expected: `backup` fails, as the changelog says, or copies the history, whose second replica is in `delivery-log/` (O5).
Got: exit code 0 and an empty history without a `lineage`. The restored base takes itself for new, and delivers the file again (B5).
CONTROL=1: the data disk is mounted during the backup.
"""
import shutil
import subprocess

from operator_harness import IS_CONTROL, MOUNT_POINTS, WORK_DIRECTORY, Node, generate_content, report_verdict, require_condition, wait_until

archive = WORK_DIRECTORY / "archive"
base = Node("base", "base", f'output_directory = "{archive}/incoming"\nwork_directory = "{archive}/courier"\n', is_started=False)
subprocess.run(["cp", "-a", base.directory / "store", "data-disk"], check=True)
subprocess.run(["mount", "--bind", "data-disk", base.directory / "store"], check=True)
MOUNT_POINTS.append(base.directory / "store")
base.start_daemon()
station, truck, drone = Node("station", "station"), Node("truck", "relay"), Node("drone", "relay")
station.send_file("trace", generate_content())
for relay in (truck, drone):
    relay.visit_nodes(station)
truck.visit_nodes(base)
destination = archive / "incoming/station/trace"
require_condition(destination.exists, "the file is delivered", 10)
base.stop_daemon()
if IS_CONTROL:
    base.run_command("backup", "backup")
subprocess.run(["umount", MOUNT_POINTS.pop()], check=True)
if not IS_CONTROL and base.run_command("backup", "backup", check=False).returncode != 0:
    report_verdict(True, "backup fails")
shutil.rmtree(archive)
base.restore_backup("backup")
recorded_count = len(base.list_files("--state", "delivered"))
drone.visit_nodes(base)
is_repeated = wait_until(destination.exists, 3)
report_verdict(recorded_count == 1 and not is_repeated, f"backup exits 0 with {recorded_count} of 1 deliveries; delivered again: {is_repeated}")
