#!/usr/bin/env python3
"""The runbook's restore of a station replaces a watched subdirectory of NODE with its backup, and the base's newest version reverts.

Steps: the station watches NODE/data, as the changelog advises. Version A of a file is delivered, and the station is copied with
`cp -a`. Version B is delivered, and `trace` is accepted. The station is restored by the runbook, and `recover` is repeated.

Expected: B keeps its path (C23), and `trace` is accepted again or reported as lost, because its source exists (O6, O7).
Got: the backup's A is sent as a new version and replaces B. `trace` stays in NODE.damaged/data, and `recover` prints `done`.
CONTROL=1: the watched directory is outside NODE.
"""
import subprocess

from operator_harness import IS_CONTROL, WORK_DIRECTORY, Node, generate_content, read_file, report_verdict, require_condition

watched_directory = WORK_DIRECTORY / ("data" if IS_CONTROL else "station/data")
base, truck = Node("base", "base"), Node("truck", "relay")
station = Node("station", "station", f'[[watch]]\ndirectory = "{"../data" if IS_CONTROL else "data"}"\nsettle_time = "1s"\n', is_started=False)
watched_directory.mkdir()
station.start_daemon()
output_directory = base.directory / "delivered/station/data"


def write_watched_file(name: str) -> bytes:
    file_count, content = len(station.list_files(name)), generate_content()
    (watched_directory / name).write_bytes(content)
    require_condition(lambda: sum(bool(file["id"]) for file in station.list_files(name)) > file_count, f"{name} is accepted")
    return content


first_content = write_watched_file("calibration")
truck.visit_nodes(station, base, station)
station.stop_daemon()
subprocess.run(["cp", "-a", station.directory, "backup"], check=True)
station.start_daemon()
second_content = write_watched_file("calibration")
truck.visit_nodes(station, base, station)
require_condition(lambda: read_file(output_directory / "calibration") == second_content, "version B is delivered", 10)
write_watched_file("trace")
station.restore_backup("backup")
for _ in range(3):
    require_condition(lambda: not station.list_files("--state", "changing"), "the watch has settled")
    truck.visit_nodes(station, base)
truck.visit_nodes(station)
exit_code = station.run_recover().returncode
is_reverted, has_trace = read_file(output_directory / "calibration") == first_content, (output_directory / "trace").exists()
report_verdict(not is_reverted and (has_trace or exit_code != 0),
               f"the path has version {'A' if is_reverted else 'B'}; trace is delivered: {has_trace}; recover exits {exit_code}")
