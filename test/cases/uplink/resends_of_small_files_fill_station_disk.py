#!/usr/bin/env python3
"""The resends of many small second copies fill the station's disk to the last byte, and `recover` never finishes.

Promise (K28, C3, docs/base.md#second-copy): `recover` fetches every unarchived version, and a resend takes the place of its own copy.
Steps: the uplink is down. The station keeps copies of 400 files of 10 kB from one `send`, and has 500 kB above `min_free_space`.
The base loses its output disk, the uplink returns, and the operator runs `recover`. A relay makes round trips while there is progress.
Got: the station stays at 0 free bytes with `store_error`, although nothing is pending and every resend is archived. The other files never arrive.
Probable cause: a resend frees nothing while its copy shares a spool file, and may borrow the whole reserve. resendInPlace appends the index record
of the whole spool file for each file, which made the index 2.5 MB in one run and 90 kB in another. The logs then have no room for a record.
CONTROL=1 leaves the disk empty otherwise. It needs root for a tmpfs.
"""

import os
import shutil
import time

from uplink_harness import (
    IS_CONTROL, MB, Node, link_harness, replace_output_disk, report_verdict, require_condition, start_base_with_disk, visit_nodes, write_file,
)

FILE_COUNT = 400
STALL_SECONDS = 30
link_harness.tmpfs("station-disk", 30 * MB)
base = start_base_with_disk(f"""delivery_hook = ["sh", "-c", 'echo >> {os.path.abspath("hook-runs")}; $COURIER_IS_MISSING || : > {os.path.abspath("archive")}/$COURIER_SHA256']\n""")
station, relay = Node("station", "station", dir="station-disk/node", config='min_free_space = "500kB"'), Node("relay", "relay")
visit_nodes(relay, base, station)
for index in range(FILE_COUNT):
    write_file(f"source/reading-{index}", os.urandom(10_000))
station.send("source")
shutil.rmtree("source")
require_condition(lambda: visit_nodes(relay, station, base, station) or station.status().get("unarchived_files") == FILE_COUNT, "second copies")
if not IS_CONTROL:
    write_file("station-disk/other", bytes(shutil.disk_usage("station-disk").free - MB))

base.stop()
os.mkdir("archive")
replace_output_disk(base)
previous_state, deadline = None, time.monotonic() + STALL_SECONDS
while len(os.listdir("archive")) < FILE_COUNT and time.monotonic() < deadline:
    base.cli("recover", "--approve", "resume,resend", check=False)
    visit_nodes(relay, base, station)
    time.sleep(1)
    status = station.status()
    if (state := (status["delivered_files"], status["pending_files"], status.get("unarchived_files"), os.path.getsize("hook-runs"))) != previous_state:
        previous_state, deadline = state, time.monotonic() + STALL_SECONDS
archived_count = len(os.listdir("archive"))
report_verdict(
    archived_count == FILE_COUNT,
    f"{archived_count} of {FILE_COUNT} archived, {station.log().count('accepted a requested file again')} resent; "
    f"{shutil.disk_usage('station-disk').free} bytes free; index of {os.path.getsize('station-disk/node/store/station/index.log')} bytes; {station.warnings()}",
)
