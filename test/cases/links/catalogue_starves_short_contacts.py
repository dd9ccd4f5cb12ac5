#!/usr/bin/env python3
"""A station has 5,000 files of 200 bytes pending, named by their hashes, and is switched off between the visits of a relay.
Each contact carries 144 kB, which is 2 minutes at 9.6 kbit/s, and over 500 of these blocks.

Expected (C12, B6): each contact moves files. Contacts that are too short raise `contacts_too_short`.
Got: no file ever leaves, and no node warns. After each start the station sends its whole catalogue again, ahead of any offer.
CONTROL=1: the station keeps running.
"""

from links_harness import *

base, relay, station = Node("base", "base"), Node("truck", "relay"), Node("volcano", "station")
meet(relay, base)
for index in range(5_000):
    make(f"camera/{index // 1000}/{os.urandom(32).hex()}.jpg", 200)
station.send("camera")
for _ in range(5):
    if not IS_CONTROL:
        station.stop()
        station.start()
    time.sleep(1.5)  # The station publishes its catalogue within a second.
    meet(relay, station, cut=144_000, rate=MB)
    meet(relay, base)
warnings = base.warnings() + relay.warnings() + station.warnings()
verdict(len(base.out()) > 0 or "contacts_too_short" in warnings, f"5 round trips delivered {len(base.out())} files; warnings: {warnings}")
