#!/usr/bin/env python3
"""A backup that is started beside its running original takes itself for the original, and writes to the same delivery log.

Steps: the output and work directories are on an archive disk, as docs/base.md advises. To test a backup, the operator copies it to
another directory and starts it. Two relays have one file, and each meets one base. The hook moves the file away.

Expected: the copy refuses the work directory that is in use, or notices that it is a copy and holds the file back (O8, O9, B5).
Got: neither base warns, and both deliver the file.
CONTROL=1: the original is stopped before the copy starts, after the first delivery.
"""
import copy
import subprocess

from operator_harness import IS_CONTROL, NODES, WORK_DIRECTORY, Node, generate_content, list_tree, report_verdict, require_condition, wait_until

archive, uploads = WORK_DIRECTORY / "archive", WORK_DIRECTORY / "uploads"
uploads.mkdir()
hook = f"['/bin/sh', '-c', '$COURIER_IS_MISSING || mv --backup=numbered $COURIER_DESTINATION {uploads}']"
base = Node("base", "base", f'output_directory = "{archive}/incoming"\nwork_directory = "{archive}/courier"\ndelivery_hook = {hook}\n')
station, truck, drone = Node("station", "station"), Node("truck", "relay"), Node("drone", "relay")
station.send_file("trace", generate_content())
for relay in (truck, drone):
    relay.visit_nodes(station)
base.run_command("backup", "backup")
subprocess.run(["cp", "-a", "backup", "standby"], check=True)
standby = copy.copy(base)
standby.directory, standby.process = WORK_DIRECTORY / "standby", None
NODES.append(standby)
if not IS_CONTROL:
    try:
        standby.start_daemon(timeout_seconds=20)
    except RuntimeError:
        if standby.process and standby.process.poll() == 1:
            report_verdict(True, "the copy refuses to start")
        raise
truck.visit_nodes(base)
require_condition(lambda: list_tree(uploads), "the first delivery", 10)
if IS_CONTROL:
    base.stop_daemon()
    standby.start_daemon()
drone.visit_nodes(standby)
is_repeated = wait_until(lambda: len(list_tree(uploads)) > 1, 3)
report_verdict(not is_repeated, f"uploaded files: {list_tree(uploads)}; warnings of the copy: {standby.list_warnings()}")
