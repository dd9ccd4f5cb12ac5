#!/usr/bin/env python3
"""`log --request` must fetch a node's log in one round trip (O29), also while a staged push awaits its first relay.

Steps: the base pushes a program with --first drone, and the drone stays away. It then requests the station's log, and the truck makes
round trips.
Expected: the log arrives. A request changes nothing at the node, so it has no order to keep.
Got: the request waits behind the held push for 14 days. Release 0.3.0 answers it.
Control: the program is pushed without --first.
"""

import os
import sys
from pathlib import Path

sys.argv[1:] = [os.environ["COURIER"]]
from link_harness import Node, meet, verdict  # noqa: E402

ROLES = {"base": "base", "ridge": "station", "truck": "relay", "drone": "relay"}
base, station, truck, drone = (Node(name, role) for name, role in ROLES.items())


def visit_nodes(relay: Node, *peers: Node) -> None:
    for peer in peers:
        if not meet(relay, peer).done:
            raise RuntimeError(f"the contact with {peer.name} did not reach the state done")


visit_nodes(drone, base)
visit_nodes(truck, base, station, base)
Path("lamp").write_text("#!/bin/sh\n")
base.cli("push", "--fleet", "fleet", "--to", "all", *(() if os.environ.get("CONTROL") == "1" else ("--first", "drone")), "lamp")
base.cli("log", "--fleet", "fleet", "--request", "ridge")
for trip_count in range(1, 9):
    visit_nodes(truck, base, station, base)
    result = base.cli("log", "ridge", check=False)
    if "node started" in result.stdout:
        verdict(True, f"the log arrived after {trip_count} round trips")
verdict(False, f"no log after {trip_count} round trips: {result.stderr.strip()}")
