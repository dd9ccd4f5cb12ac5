#!/usr/bin/env python3
"""A station that is rolled back to 0.3.0 opens its store, and never sends a resend that shares its kept copy. Harness: uplink.

Steps: a station with a 20 MB disk keeps the second copy of a 12 MB file, which the base requests again. Before a relay takes the
resend, the station returns to release 0.3.0, as after a failed trial. A relay of 0.4.0 makes 3 round trips.
Expected: the accepted resend arrives (C10), or the store is refused (U3).
Got: it stays "waiting at the station for a relay", without a warning. The log says "manifest is unreadable".
CONTROL=1 has a disk of 100 MB, so the resend has its own payload. It needs root for a tmpfs, and COURIER_0_3_0.
"""

import os

from uplink_harness import IS_CONTROL, MB, Node, link_harness, meet, report_verdict, require_condition, send_file, visit_nodes

link_harness.tmpfs("station-disk", "100M" if IS_CONTROL else "20M")
base = Node("base", "base", config='delivery_hook = ["false"]')
station, relay = Node("station", "station", dir="station-disk/node"), Node("relay", "relay")
visit_nodes(relay, base, station)
send_file(station, "trace", os.urandom(12 * MB))
visit_nodes(relay, station, base, station)
os.remove("base/delivered/station/trace")
base.cli("request", "resend", "trace")
visit_nodes(relay, base)
meet(relay, station, cut=100_000)
require_condition(lambda: station.status()["pending_files"] == 1, "acceptance of the resend")
station.stop()
relay.stop()
link_harness.BIN = os.environ["COURIER_0_4_0"]
relay.start()
link_harness.BIN = os.environ["COURIER_0_3_0"]
station.start()
for _ in range(3):
    visit_nodes(relay, station, base)
report_verdict(base.out() == ["station/trace"], f"delivered: {base.out()}; station warnings: {station.warnings()}")
