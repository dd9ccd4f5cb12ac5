#!/usr/bin/env python3
"""A station that returns to its first store sends versions that lose to those of the interim store, although its clock is right.

Steps: the store's disk drops out, and the station gets an empty store by the runbook. A truck delivers version 2. The
first disk returns, and `recover` runs. A drone that has not heard of the interim store delivers version 3.

Expected: version 3 takes the path (C23). The documented exception needs a clock that is behind.
Got: version 3 stays in versions/ for good, and nothing warns of that.
CONTROL=1: the station stays on the interim store.
"""
import shutil

from operator_harness import IS_CONTROL, WORK_DIRECTORY, Node, read_file, report_verdict, require_condition


def deliver_version(relay: Node, content: bytes) -> None:
    file_id = station.send_file("log", content)
    require_condition(lambda: relay.visit_nodes(station, base) or base.list_files("--state", "delivered", file_id), f"{content!r} is delivered")


base, station, truck, drone = Node("base", "base"), Node("station", "station"), Node("truck", "relay"), Node("drone", "relay")
store_directory, first_store_directory = station.directory / "store", WORK_DIRECTORY / "first-store"
drone.visit_nodes(base)
truck.visit_nodes(base)
deliver_version(drone, b"version 1")

station.stop_daemon()
store_directory.rename(first_store_directory)
station.run_recover("--approve", "new-store", is_printed=False).check_returncode()
station.start_daemon()
deliver_version(truck, b"version 2")

station.stop_daemon()
if not IS_CONTROL:
    shutil.rmtree(store_directory)
    first_store_directory.rename(store_directory)
station.run_recover().check_returncode()
station.start_daemon()
deliver_version(drone, b"version 3")
truck.visit_nodes(station, base)

content = read_file(base.directory / "delivered/station/log")
report_verdict(content == b"version 3", f"the path has {content!r}; warnings: {base.list_warnings() + station.list_warnings()}")
