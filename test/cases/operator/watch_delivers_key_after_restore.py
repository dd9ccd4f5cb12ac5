#!/usr/bin/env python3
"""The runbook's restore makes a watch deliver the station's private key, and `remove_when` empties NODE.damaged.

Steps: a station keeps its node directory on the watched data disk, which the watch skips as "the node's own directory".
It is restored by docs/runbook.md#recover-a-node, which renames the node directory to NODE.damaged beside it.

Expected: "watches and `send` refuse the node's key and store" (CHANGELOG), and key files keep mode 0600 (S7).
Got: the key that is still in use arrives in the output tree with mode 0644, and the watch deletes the old key and store.
CONTROL=1: NODE.damaged is moved out of the watch before the start, which the runbook does not mention.
"""
import subprocess

from operator_harness import IS_CONTROL, WORK_DIRECTORY, Node, generate_content, list_tree, report_verdict, require_condition

disk = WORK_DIRECTORY / "data"
disk.mkdir()
base, truck = Node("base", "base"), Node("truck", "relay")
station = Node("station", "station", f'[[watch]]\ndirectory = "{disk}"\nsettle_time = "1s"\nremove_when = "accepted"\n', is_started=False)
station.directory = station.directory.rename(disk / "node")
station.run_command("config", "check")
station.start_daemon()
truck.visit_nodes(station)
station.stop_daemon()
subprocess.run(["cp", "-a", station.directory, "backup"], check=True)
damaged_directory = disk / "node.damaged"
subprocess.run(["mv", "-T", "--backup=numbered", station.directory, damaged_directory], check=True)
subprocess.run(["cp", "-a", "backup", station.directory], check=True)
station.run_recover().check_returncode()
if IS_CONTROL:
    damaged_directory = damaged_directory.rename(WORK_DIRECTORY / "node.damaged")
(disk / "trace").write_bytes(generate_content())
station.start_daemon()
require_condition(lambda: not (disk / "trace").exists() and not station.list_files("--state", "changing"), "the watch accepts its files")
truck.visit_nodes(station, base)
output_directory = base.directory / "delivered"
require_condition((output_directory / "station/data/trace").exists, "trace is delivered", 20)
key = (station.directory / "identity.pem").read_bytes()
leaks = [f"{path} (mode {(output_directory / path).stat().st_mode & 0o777:o})"
         for path in list_tree(output_directory) if (output_directory / path).read_bytes() == key]
report_verdict(not leaks, f"copies of the key in the output tree: {leaks}; files left in NODE.damaged: {len(list_tree(damaged_directory))}")
