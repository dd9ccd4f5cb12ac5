#!/usr/bin/env python3
"""A restored station lists a delivered file as `refused` and exposed, and so does the base.

Steps: a full station refuses a `send`, and is backed up. After the acks the same `send` succeeds, and the file is
delivered. The station is restored by the runbook until `recover` prints `done`.

Expected: the base lists the file only as delivered (K31, K35).
Got: both nodes list it as `refused`.
CONTROL=1: the backup is taken after the delivery.
"""
import subprocess

from operator_harness import IS_CONTROL, SOURCE_DIRECTORY, Node, generate_content, report_verdict, require_condition, write_source


def make_round_trip() -> None:
    truck.visit_nodes(station, base, station)


def back_up_station() -> None:
    station.stop_daemon()
    subprocess.run(["cp", "-a", station.directory, "backup"], check=True)
    station.start_daemon()


base, truck, station = Node("base", "base"), Node("truck", "relay"), Node("station", "station", 'quota = "1MB"\n')
station.send_file("first", generate_content(600_000))
arguments = ("send", "--root", SOURCE_DIRECTORY, write_source("second", generate_content(600_000)))
assert station.run_command(*arguments, check=False).returncode == 3
if not IS_CONTROL:
    back_up_station()
require_condition(lambda: make_round_trip() or station.run_command(*arguments, check=False).returncode == 0, "the file is accepted")
require_condition(lambda: make_round_trip() or station.list_files("--state", "delivered", "second"), "the file is acked")
if IS_CONTROL:
    back_up_station()
station.restore_backup("backup")
station.recover_until_done(make_round_trip, "expire").check_returncode()
make_round_trip()

base_states, station_states = ([file["state"] for file in node.list_files("second")] for node in (base, station))
report_verdict(base_states == ["delivered"], f"the file is {base_states} at the base and {station_states} at the station, which warns {station.list_warnings()}")
