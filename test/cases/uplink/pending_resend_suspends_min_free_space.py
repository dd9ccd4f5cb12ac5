#!/usr/bin/env python3
"""While any resend is unacked, second copies no longer give way to min_free_space. Harness: uplink.

Steps: a station with a 60 MB disk and min_free_space = 10 MB keeps 35 MB of second copies, because the hook fails. The base
requests a file of 1 kB again, and no relay has brought its ack yet. An instrument writes 30 MB to the same disk at 1 MB/s.
Expected: the station drops copies to keep min_free_space (C3, docs/base.md#second-copy), as release 0.3.0 does.
Got: it drops none, and the instrument's write fails with ENOSPC.
CONTROL=1 requests nothing. It needs root for a tmpfs.
"""

import os
import time

from uplink_harness import IS_CONTROL, MB, Node, link_harness, report_verdict, require_condition, send_file, visit_nodes

link_harness.tmpfs("station-disk", "60M")
base = Node("base", "base", config='delivery_hook = ["false"]')
station, relay = Node("station", "station", dir="station-disk/node", config='min_free_space = "10MB"'), Node("relay", "relay")
visit_nodes(relay, base, station)
for index in range(7):
    send_file(station, f"trace-{index}", os.urandom(5 * MB))
send_file(station, "note", os.urandom(1000))
visit_nodes(relay, station, base, station)
if not IS_CONTROL:
    base.cli("request", "resend", "note")
    visit_nodes(relay, base, station)
    require_condition(lambda: station.status()["pending_files"] == 1, "acceptance of the resend")
try:
    with open("station-disk/recording", "wb", buffering=0) as recording:
        for _ in range(30):
            recording.write(os.urandom(MB))
            time.sleep(1)
except OSError as error:
    report_verdict(False, f"{error} after {os.path.getsize('station-disk/recording')} bytes; warnings: {station.warnings()}")
report_verdict(True, "the instrument wrote 30 MB")
