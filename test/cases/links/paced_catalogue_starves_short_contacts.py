#!/usr/bin/env python3
"""Short contacts must move files (C12, B6), also while a catalogue is being sent.

Steps: a station has 2,000 files of 200 bytes pending, and restarts once. Each of the next five contacts carries 144 kB, which is
2 minutes at 9.6 kbit/s.
Expected: they move files. Before the pacing of catalogues, the third contact did.
Got: none does. The offers and the catalogue's credit of 32 KiB fill each contact, and the catalogue now needs seven of them.
Control: the station keeps running, so the truck already has the catalogue.
"""

import os
import sys
import time

sys.argv[1:] = [os.environ["COURIER"]]
from link_harness import MB, Node, make, meet, verdict  # noqa: E402

FILE_COUNT = 2_000
base, truck, station = Node("base", "base"), Node("truck", "relay"), Node("volcano", "station")
for peer in (base, station):
    meet(truck, peer)
station.cli("relay", "mark", "truck", "lost")  # so that the next contact carries only the catalogue
for _ in range(FILE_COUNT):
    make(f"camera/{os.urandom(100).hex()}.jpg", 200)
station.send("camera")
deadline = time.monotonic() + 120
while len(base.files()) < FILE_COUNT:
    if time.monotonic() > deadline:
        raise RuntimeError("timeout after 120 s: the base has the catalogue")
    for peer in (station, base):
        meet(truck, peer)
station.cli("relay", "mark", "truck", "active")
delivered_counts: list[int] = []
for trip_index in range(5):
    if os.environ.get("CONTROL") != "1" and trip_index == 0:
        station.stop()
        station.start()
    meet(truck, station, cut=144_000, rate=MB / 20)
    meet(truck, base)
    delivered_counts.append(len(base.out()))
warnings = base.warnings() + truck.warnings() + station.warnings()
verdict(delivered_counts[-1] > 0, f"files delivered after each round trip: {delivered_counts}; warnings: {warnings}")
