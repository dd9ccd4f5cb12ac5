#!/usr/bin/env python3
"""The resend of a delta never starts, although the station's disk has room for the whole file and nothing is pending.

Promise (O11, docs/base.md#second-copy): `recover` fetches every unarchived version. A delta waits only for room for the whole file.
Steps: the station keeps the second version of a file of 10 MB as a delta. It has 13 MB free, of which 8 MB are `min_free_space`.
The base loses its output disk, and the operator repeats `recover`.
Got: it always says that the next round trip brings the file. Neither `request list` nor a warning gives a reason.
Cause: getBorrowableBytes limits a resend to half of the reserve, even if it is the only one and frees its own copy at once.
resendInPlace refuses a delta, and resendRequestedFiles discards ErrQuotaExceeded.
CONTROL=1 leaves 17 MB free. It needs root for a tmpfs.
"""

import hashlib
import os
import shutil

from uplink_harness import (
    IS_CONTROL, MB, Node, is_archived, link_harness, recover_base, replace_output_disk, report_verdict, require_condition, send_file,
    start_base_with_disk, visit_nodes, read_tree, wait_until,
)

link_harness.tmpfs("station-disk", 40 * MB)
os.mkdir("archive")
base = start_base_with_disk(f"""delivery_hook = ["sh", "-c", 'cp "$COURIER_DESTINATION" {os.path.abspath("archive")}/$COURIER_SHA256']\n""")
station, relay = Node("station", "station", dir="station-disk/node", config='min_free_space = "8MB"\n'), Node("relay", "relay")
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
link_harness.make("station-disk/other", shutil.disk_usage("station-disk").free - (17 if IS_CONTROL else 13) * MB)
replace_output_disk(base)
output = recover_base(station, relay, base, 4)
has_arrived = wait_until(lambda: table in read_tree("archive").values(), 3)
report_verdict(has_arrived, f"recover: {output.splitlines()[-1]!r}; warnings of the station: {station.warnings()}")
