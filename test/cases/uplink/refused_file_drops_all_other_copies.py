#!/usr/bin/env python3
"""A file that the station refuses first drops every second copy that the base has not requested.

Promise (K28, docs/base.md#second-copy): copies are dropped only to make room for a new file or for `min_free_space`.
Steps: the base loses its output disk and requests a version of 10 MB that the station keeps as a delta. The station has 6 MB above
`min_free_space`, so that resend waits. Four files of 1 MB are delivered while the uplink is down. A file of 9 MB is then sent.
Got: the four copies are dropped, and the file is refused, because it could not fit without the requested copy.
Cause: countRequestedBytes counts only the delta's own 1 kB and not the layers below it, so estimateDroppableBytes includes those 10 MB.
CONTROL=1 sends a file of 25 MB, which exceeds that estimate too. It needs root for a tmpfs.
"""

import hashlib
import os
import shutil

from uplink_harness import (
    IS_CONTROL, MB, Node, is_archived, link_harness, recover_base, replace_output_disk, report_verdict, require_condition, send_file,
    start_base_with_disk, visit_nodes, 
)

link_harness.tmpfs("station-disk", 40 * MB)
os.mkdir("archive")
base = start_base_with_disk(f"""delivery_hook = ["sh", "-c", 'cp "$COURIER_DESTINATION" {os.path.abspath("archive")}/$COURIER_SHA256']\n""")
station, relay = Node("station", "station", dir="station-disk/node", config='min_free_space = "1MB"\n'), Node("relay", "relay")
visit_nodes(relay, base, station)
table = os.urandom(10 * MB)
first_id = send_file(station, "table", table)
table += os.urandom(1000)
os.makedirs(f"archive/{hashlib.sha256(table).hexdigest()}/table")  # Only the upload of the second version fails.
send_file(station, "table", table)
require_condition(lambda: visit_nodes(relay, station, base, station) or is_archived(station, first_id), "archival of the first version")
shutil.rmtree("source")
shutil.rmtree("archive")
link_harness.make("station-disk/other", shutil.disk_usage("station-disk").free - 7 * MB)
replace_output_disk(base)
recover_base(station, relay, base, 1)
for index in range(4):
    send_file(station, f"trace-{index}", os.urandom(MB))
visit_nodes(relay, station, base, station)
require_condition(lambda: station.status().get("unarchived_files") == 5, "second copies")
if "dropped copies" in station.log():
    raise RuntimeError("the station has dropped a copy before the large file")
exit_code = station.send(link_harness.make("video", (25 if IS_CONTROL else 9) * MB), check=False).returncode
dropped_count = sum(int(line.rpartition("file_count=")[2]) for line in station.log().splitlines() if "dropped copies" in line)
report_verdict(exit_code == 0 or dropped_count == 0, f"send exits {exit_code}; {dropped_count} copies were dropped")
