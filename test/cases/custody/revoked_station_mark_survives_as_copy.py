#!/usr/bin/env python3
"""A revocation must discard the marks of the revoked key (O32).

Steps: the base marks the truck active. A station of release 0.3.0 that has not heard of that marks it lost, and a van of 0.4.0
takes the mark to the base. The base revokes the station.
Expected: the truck is active again.
Got: it stays lost and gets no pieces, because the base has replaced its own mark with a copy of the station's under its own key.
Control: the station runs the current release.
"""

import json
import os
import sys
import time

sys.argv[1:] = [os.environ["COURIER"]]
import link_harness  # noqa: E402
from link_harness import Node, meet, verdict  # noqa: E402

base = Node("base", "base")
link_harness.BIN = os.environ["COURIER_0_4_0"]
truck, van = Node("truck", "relay"), Node("van", "relay")
link_harness.BIN = os.environ["COURIER" if os.environ.get("CONTROL") == "1" else "COURIER_0_3_0"]
station = Node("ridge", "station")
link_harness.BIN = os.environ["COURIER"]


def is_truck_lost() -> bool:
    nodes = json.loads(base.cli("status", "--fleet", "--json").stdout)["fleet"]
    return "lost" in next(node for node in nodes if node["name"] == "truck").values()


for peer in (base, station, base):
    meet(truck, peer)
base.cli("relay", "mark", "truck", "active")
mark_time = int(time.time())
while int(time.time()) <= mark_time + 1:  # Marks are dated in seconds.
    time.sleep(0.1)
station.cli("relay", "mark", "truck", "lost")
if not meet(van, station).done or not meet(van, base).done or not is_truck_lost():
    raise RuntimeError("the station's mark does not apply at the base")
base.cli("revoke", "--fleet", "fleet", "--keep-known-files", "ridge")
verdict(not is_truck_lost(), f"the truck is marked lost after the revocation: {is_truck_lost()}")
