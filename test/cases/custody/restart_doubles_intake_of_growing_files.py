#!/usr/bin/env python3
"""A restart halves the forecast of a station with growing files, so a healthy one raises CourierStationFillsUp.

Promise: the forecast uses the last week's mean intake (docs/station.md#disk-space), and the alert means full within 2 days (K44).
Steps: a day file grows to 1 MB, travels as an increment, and is delivered and acked. The quota is 3 MB. The station restarts.
Got: days_until_full falls from 2.9 to 1.5, although nothing was accepted.
Cause: store.Station.openHistory calls recordIntake for the increments, and again for the whole size of the version that they carried.
CONTROL=1: the station does not restart.
"""
import os
from pathlib import Path

from custody_harness import IS_CONTROL, MB, Node, advance_clocks, check_setup, report_verdict, run_contact, wait_until, write_random_file


def make_round_trip() -> None:
    for peer in (station, base, station):
        run_contact(truck, peer)


def grow_file() -> None:
    with open("sds/day", "ab") as file:
        file.write(os.urandom(100))
    advance_clocks(61)
    make_round_trip()


write_random_file("sds/day", MB)
base, truck = Node("base", "base", has_emulated_clock=True), Node("truck", "relay", has_emulated_clock=True)
station = Node("station", "station", "--quota", "3MB", has_emulated_clock=True,
               config=f'[[watch]]\ndirectory = "{Path("sds").resolve()}"\nsettle_time = "2h"')
check_setup(wait_until(lambda: grow_file() or Path("base/growing/station/sds/day").exists()), "the arrival of an increment")
check_setup(wait_until(lambda: advance_clocks(600) or station.list_files("--state", "accepted")), "the acceptance of the version")
check_setup(wait_until(lambda: make_round_trip() or station.list_files("--state", "delivered")), "the ack of the version")
expected_days: float = station.get_status()["days_until_full"]
if not IS_CONTROL:
    station.restart_daemon()
actual_days: float = station.get_status()["days_until_full"]
report_verdict(actual_days > 0.8 * expected_days, f"days_until_full was {expected_days:.2f}, and is {actual_days:.2f}")
