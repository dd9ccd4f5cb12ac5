#!/usr/bin/env python3
"""A standing `request expedite` must make every node rank the matching files as urgent (O15).

Steps: a station has 1,500 small files pending, and then accepts one that matches a standing pattern. A cut contact gives the truck
that file and some others.
Expected: the truck lists the file as expedited, as before the pacing of catalogues.
Got: the station's list of matches is queued behind its paced catalogue, so the truck has the file but ranks it as normal.
Control: the contact with the station is not cut.
"""

import os
import sys
import time
from collections.abc import Callable

sys.argv[1:] = [os.environ["COURIER"]]
from link_harness import MB, Node, make, meet, verdict  # noqa: E402

base, truck, station = Node("base", "base"), Node("truck", "relay"), Node("ridge", "station")
for peer in (base, station, base):
    meet(truck, peer)
base.cli("request", "expedite", "--standing", "ridge/event*")
for peer in (base, station):
    meet(truck, peer)
observer = Node("observer", "relay")
meet(observer, station)
station.cli("relay", "mark", "observer", "lost")  # It gets hints but no pieces, and thus shows what the station has published.


def wait_for_hints(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        if time.monotonic() > deadline:
            raise RuntimeError("timeout after 120 s: the station has published its hints")
        for peer in (station, base):
            meet(observer, peer)


for _ in range(1_500):
    make(f"camera/{os.urandom(100).hex()}.jpg", 3_000)
station.send("camera")
wait_for_hints(lambda: len(base.files()) == 1_500)
station.send(make("event", 3_000))
wait_for_hints(lambda: len(base.files()) == 1_501 and bool(station.files("event")[0].get("expedited")))
meet(truck, station, **({} if os.environ.get("CONTROL") == "1" else {"cut": 400_000, "rate": MB / 10}))
event_id = station.files("event")[0]["id"]
(event,) = (file for file in truck.files() if file["id"] == event_id)
verdict(bool(event.get("expedited")), f"the truck ranks the file as expedited: {bool(event.get('expedited'))}")
