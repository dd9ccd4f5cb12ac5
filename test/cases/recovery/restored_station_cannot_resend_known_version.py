#!/usr/bin/env python3
"""A restored station cannot resend an unchanged watched file that it has resent once since its backup.

Steps: a watched file is delivered, and the station is backed up. `request resend` delivers the file again. The station
is restored by the runbook. The base's file is damaged, and `recover --approve resend` runs after each round trip.

Expected: the file is fetched, because its source is unchanged and in the station's history (O7, O16).
Got: the base asks only for the ID of the resend, which the station has lost. `recover` calls the file lost and exits 0.
CONTROL=1: the backup is taken after the first resend.
"""
import subprocess

from operator_harness import IS_CONTROL, SOURCE_DIRECTORY, Node, generate_content, read_file, report_verdict, require_condition, write_source


def make_round_trip() -> None:
    truck.visit_nodes(base, station, base)


def count_delivered_files() -> int:
    return len(station.list_files("--state", "delivered"))


def back_up_station() -> None:
    station.stop_daemon()
    subprocess.run(["cp", "-a", station.directory, "backup"], check=True)
    station.start_daemon()


content = generate_content()
write_source("camera/frame", content)
base, truck = Node("base", "base"), Node("truck", "relay")
station = Node("station", "station", f'[[watch]]\ndirectory = "{SOURCE_DIRECTORY}/camera"\nsettle_time = "1s"\n')
destination = base.directory / "delivered/station/camera/frame"
require_condition(lambda: make_round_trip() or count_delivered_files() == 1, "the file is acked")
if not IS_CONTROL:
    back_up_station()
base.run_command("request", "resend", "camera/frame")
require_condition(lambda: make_round_trip() or count_delivered_files() == 2, "the resend is acked")
if IS_CONTROL:
    back_up_station()
station.restore_backup("backup")
station.recover_until_done(make_round_trip, "expire").check_returncode()

destination.write_bytes(generate_content())
result = base.recover_until_done(make_round_trip, "resend")
if read_file(destination) != content:
    base.run_command("request", "resend", "camera/frame")
    for _ in range(3):
        make_round_trip()
    print(base.run_command("request", "list").stdout, end="")
report_verdict(read_file(destination) == content, f"recover exits {result.returncode}; the file is intact: {read_file(destination) == content}")
