#!/usr/bin/env python3
"""A refused watched file claims the space of a requested copy, which never gives way, so an empty station refuses every file.

Promise (B2, C2, K10, docs/base.md#second-copy): only a full station refuses files, and only a file that needs the room of a requested copy waits for it.
Steps: the base loses its output disk and requests a version of 10 MB that the station keeps as a delta. The station has 5 MB above
`min_free_space`, so that resend waits, as documented. A watched file of 8 MB is refused. A file of 1 kB is then sent.
Got: `send` exits 3 after every round trip, with "0 B free", although 5 MB are free and nothing is pending.
Cause: canEventuallyFit uses countReclaimableBytes, which includes the requested copies, so the large file becomes a waiter that no ack can satisfy.
CONTROL=1 has no large file. It needs root for a tmpfs.
"""

import hashlib
import os
import shutil

from uplink_harness import (
    IS_CONTROL, MB, Node, is_archived, link_harness, recover_base, replace_output_disk, report_verdict, require_condition, send_file,
    start_base_with_disk, visit_nodes, format_watch, wait_until,
)

link_harness.tmpfs("station-disk", 40 * MB)
os.mkdir("archive")
base = start_base_with_disk(f"""delivery_hook = ["sh", "-c", 'cp "$COURIER_DESTINATION" {os.path.abspath("archive")}/$COURIER_SHA256']\n""")
station, relay = Node("station", "station", dir="station-disk/node", config='min_free_space = "1MB"\n' + format_watch()), Node("relay", "relay")
visit_nodes(relay, base, station)
table = os.urandom(10 * MB)
first_id = send_file(station, "table", table)
table += os.urandom(1000)
os.makedirs(f"archive/{hashlib.sha256(table).hexdigest()}/table")  # Only the upload of the second version fails.
send_file(station, "table", table)
require_condition(lambda: visit_nodes(relay, station, base, station) or is_archived(station, first_id), "archival of the first version")
shutil.rmtree("source")
shutil.rmtree("archive")
os.mkdir("archive")
link_harness.make("station-disk/other", shutil.disk_usage("station-disk").free - 6 * MB)
replace_output_disk(base)
recover_base(station, relay, base, 1)
if not IS_CONTROL:
    os.rename(link_harness.make("video", 8 * MB), "data/video")
    require_condition(lambda: any(file["state"] != "changing" for file in station.files() if file["path"] == "data/video"), "scan")
link_harness.make("reading", 1000)
is_accepted = wait_until(lambda: visit_nodes(relay, station, base, station) or station.send("reading", check=False).returncode == 0, 8)
report_verdict(is_accepted, station.send("reading", check=False).stderr.splitlines()[0])
