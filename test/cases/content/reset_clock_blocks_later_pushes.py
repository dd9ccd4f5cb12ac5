#!/usr/bin/env python3
"""A push waits behind a staged push whose first relay never returns. The station then loses its clock, and runs from 1970.
Uses link_harness.

Expected (O22, C17; CHANGELOG: "for up to 14 days"): the station applies the later push after at most 14 more days.
Got: the saved start of the wait is now in the future and is never reset, so the wait does not end while the clock is behind.

CONTROL=1 leaves the station's clock correct.
"""

import os
import sys
import time
from pathlib import Path

sys.argv[1:] = [os.environ["COURIER"]]
from link_harness import DAY, Node, advance, meet, verdict  # noqa: E402

ROLES = {"base": "base", "ridge": "station", "truck": "relay", "drone": "relay"}
base, station, truck, drone = (Node(name, role, clock=True) for name, role in ROLES.items())


def visit_nodes(relay: Node, *peers: Node) -> None:
    for peer in peers:
        meet(relay, peer)


visit_nodes(drone, base)
visit_nodes(truck, base, station, base)
Path("lamp").write_text("#!/bin/sh\n")
Path("schedule").write_text("06:00\n")
base.cli("push", "--fleet", "fleet", "--to", "all", "--first", "drone", "lamp")
base.cli("push", "--fleet", "fleet", "--to", "ridge", "schedule")
visit_nodes(truck, base, station)
time.sleep(2)
if Path("ridge/inbox/schedule").exists():
    raise RuntimeError("the later push did not wait")
station.stop()
if os.environ.get("CONTROL") != "1":
    station.step(DAY - int(time.time()))
station.start()
for day_count in range(5, 65, 5):
    advance(5 * DAY)
    visit_nodes(truck, base, station)
    time.sleep(1)
    if Path("ridge/inbox/schedule").exists():
        verdict(day_count <= 30, f"the later push is applied after {day_count} days")
verdict(False, f"the later push is not applied after {day_count} days and 12 round trips")
