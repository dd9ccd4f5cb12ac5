#!/usr/bin/env python3
"""`backup` replaces a link to the output disk with a directory, so the restored base delivers to its system disk.

Steps: NODE/archive is a symbolic link to the output disk, and output_directory is "archive/incoming". A file is delivered, and its
source is deleted. The base is backed up and restored by the runbook. The output disk stays mounted and intact.

Expected: copying the backup back and running `recover` restores the base (O5), with its delivered files and its output disk.
Got: `recover` calls the mounted disk "new, emptied or not mounted", and its only step creates an empty tree in NODE. New files
never reach the output disk, and `recover` reports the intact file as lost.
CONTROL=1: output_directory names the disk by its absolute path.
"""
from operator_harness import IS_CONTROL, SOURCE_DIRECTORY, WORK_DIRECTORY, Node, generate_content, list_tree, report_verdict, require_condition

disk = WORK_DIRECTORY / "disk"
disk.mkdir()
(WORK_DIRECTORY / "base").mkdir()
if not IS_CONTROL:
    (WORK_DIRECTORY / "base/archive").symlink_to(disk)
base = Node("base", "base", f'output_directory = "{disk if IS_CONTROL else "archive"}/incoming"\n')
station, truck = Node("station", "station"), Node("truck", "relay")
station.send_file("first", generate_content())
truck.visit_nodes(station, base, station)
require_condition((disk / "incoming/station/first").exists, "the first file is delivered", 10)
(SOURCE_DIRECTORY / "first").unlink()
base.run_command("backup", "backup")
base.restore_backup("backup")
truck.visit_nodes(base, station)
station.send_file("second", generate_content())
truck.visit_nodes(station, base)
require_condition(lambda: base.list_files("--state", "delivered", "second"), "the second file is delivered", 10)
base.run_recover()
paths = list_tree(disk / "incoming")
report_verdict(paths == ["station/first", "station/second"], f"the output disk has {paths}")
