#!/usr/bin/env python3
"""A push must wait 14 days for free space, counted from its first attempt (O22). Needs root.

Steps: a small push waits at the station behind a staged push of a file. After a blackout of 15 days that file arrives, while the station's
disk has too little space to unpack it.
Expected: the push waits for space.
Got: it is refused at its first attempt, because the wait for order and the wait for space share one entry of blocking_since.
Control: no push follows the staged push.
"""

import os
import shutil
import sys
from pathlib import Path

sys.argv[1:] = [os.environ["COURIER"]]
from link_harness import DAY, MB, Node, advance, meet, tmpfs, verdict  # noqa: E402

tmpfs("disk", 96 * MB)
station = Node("ridge", "station", dir="disk/ridge", clock=True)
base, truck, drone = (Node(name, role, clock=True) for name, role in (("base", "base"), ("truck", "relay"), ("drone", "relay")))


def visit_nodes(relay: Node, *peers: Node) -> None:
    for peer in peers:
        if not meet(relay, peer).done:
            raise RuntimeError(f"the contact with {peer.name} did not reach the state done")


visit_nodes(drone, base)
visit_nodes(truck, base, station, base)
Path("table").write_bytes(bytes(10 * MB))
Path("note").write_text("content")
base.cli("push", "--fleet", "fleet", "--to", "all", "--first", "drone", "table")
if os.environ.get("CONTROL") != "1":
    base.cli("push", "--fleet", "fleet", "--to", "ridge", "note")
visit_nodes(truck, base, station)
advance(15 * DAY)
with open("disk/filler", "wb") as filler:
    os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage("disk").free - 8 * MB)
for _ in range(20):
    visit_nodes(drone, base)
    visit_nodes(truck, base, station)
    is_refused = "too little free space" in station.log()
    if is_refused or "no space left" in station.log():
        verdict(not is_refused, f"the push was refused at its first attempt: {is_refused}")
raise RuntimeError(f"the station has not tried the push after 20 round trips: {station.log()[-400:]}")
