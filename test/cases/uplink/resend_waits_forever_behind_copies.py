#!/usr/bin/env python3
"""A station whose quota is full of second copies fulfils one request, and then none until the base's hook succeeds. Harness: uplink.

Steps: three files are delivered and archived. The uplink then fails, and second copies fill the station's quota. A scientist
deletes the three files at the base, and runs `request resend` for them. Their sources are unchanged. A relay makes 5 round trips.
Expected: all three arrive, as in release 0.3.0. Copies count as free space, and nothing is pending.
Got: one arrives. The others wait without a warning or a reason, because the first is not archived.
CONTROL=1 has a quota that the copies do not fill.
"""

import os
import time

from uplink_harness import IS_CONTROL, MB, Node, is_archived, report_verdict, require_condition, send_file, visit_nodes

base = Node("base", "base", config=f'delivery_hook = ["test", "!", "-e", "{os.path.abspath("outage")}"]')
station, relay = Node("station", "station", quota=(100 if IS_CONTROL else 10) * MB), Node("relay", "relay")
visit_nodes(relay, base, station)
paths = [f"event-{index}" for index in range(3)]
ids = [send_file(station, path, os.urandom(2 * MB)) for path in paths]
visit_nodes(relay, station, base)
require_condition(lambda: all(is_archived(base, file_id) for file_id in ids), "archival")
time.sleep(2)
visit_nodes(relay, base, station)
open("outage", "w").close()
for index in range(9):
    send_file(station, f"trace-{index}", os.urandom(MB))
visit_nodes(relay, station, base, station)
for path in paths:
    os.remove(f"base/delivered/station/{path}")
base.cli("request", "resend", "event-*")
for _ in range(5):
    visit_nodes(relay, base, station)
    time.sleep(2)
    visit_nodes(relay, station, base)
arrived = [path for path in paths if os.path.exists(f"base/delivered/station/{path}")]
print(base.cli("request", "list", check=False).stdout, station.cli("status").stdout)
report_verdict(arrived == paths, f"arrived: {arrived}; station warnings: {station.warnings()}")
