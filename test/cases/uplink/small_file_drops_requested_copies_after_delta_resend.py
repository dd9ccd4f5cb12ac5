#!/usr/bin/env python3
"""A resend exceeds the station's quota, and the next small file makes up for that by dropping the last copies of requested files.

Promise (K28, docs/base.md#second-copy): `recover` fetches every unarchived version. No resend costs a copy while the base asks
for one, and a resend takes the place of its own copy.
Steps: the uplink is down. A station with a quota of 10 MB sends a file of 4 MB, two edits of it, and two files of 2 MB, and keeps
their second copies with 1.9 MB to spare. The base loses its output disk, and the operator runs `recover`. After the request has
reached the station, the station accepts a file of 1 kB.
Got: requested versions are lost, although the new file needs none of their space.
Cause: the resend of the first version frees nothing, because the deltas share its layer, so the store exceeds its quota.
enforceCopyLimits charges that whole excess to the next new file, which may drop requested copies.
CONTROL=1 sends the small file before the request arrives.
"""

import os
import shutil

from uplink_harness import (
    IS_CONTROL, MB, Node, read_tree, recover_base, replace_output_disk, report_verdict, require_condition, send_file,
    start_base_with_disk, visit_nodes, wait_until,
)

base = start_base_with_disk(f"""delivery_hook = ["sh", "-c", 'cp "$COURIER_DESTINATION" {os.path.abspath("archive")}/$COURIER_SHA256']\n""")
station, relay = Node("station", "station", quota=10 * MB), Node("relay", "relay")
visit_nodes(relay, base, station)
table = os.urandom(4 * MB)
versions = [("table", bytes([index]) + table) for index in range(3)] + [(f"trace-{index}", os.urandom(2 * MB)) for index in range(2)]
for path, content in versions:
    send_file(station, path, content)
visit_nodes(relay, station, base, station)
shutil.rmtree("source")
require_condition(lambda: station.status().get("unarchived_files") == len(versions), "second copies")
if IS_CONTROL:
    send_file(station, "status.txt", os.urandom(1000))
if "dropped copies" in station.log():
    raise RuntimeError("the station has dropped a copy before the request")

replace_output_disk(base)
os.mkdir("archive")


def deliver_request() -> bool:
    base.cli("recover", "--approve", "resume,resend", check=False)
    visit_nodes(relay, base, station)
    return wait_until(lambda: "accepted a requested file again" in station.log(), 3)


require_condition(deliver_request, "first resend", 120)
if not IS_CONTROL:
    send_file(station, "status.txt", os.urandom(1000))
output = recover_base(station, relay, base)


def list_missing() -> list[str]:
    archived = read_tree("archive").values()
    return [f"{path} (send {index})" for index, (path, content) in enumerate(versions) if content not in archived]


is_complete = wait_until(lambda: not list_missing(), 10)
report_verdict(is_complete, f"never archived: {list_missing()}; recover: {[line for line in output.splitlines() if line.startswith('lost')]}")
