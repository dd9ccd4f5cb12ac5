#!/usr/bin/env python3
"""A file of 1 kB that is accepted while the station writes a resend drops the last copies of requested files.

Promise (K28, docs/base.md#second-copy): `recover` fetches every unarchived version. No resend costs a copy while the base asks
for one, and a requested copy goes only to make room for a new file.
Steps: the uplink is down. A station with a disk of 145 MB keeps second copies of three files of 30 MB, and has 40 MB to spare.
The base loses its output disk, and the operator runs `recover`. An urgent file of 1 kB is sent during the first resend.
Got: requested files are lost, although the disk has room for the resend and the new file together.
Cause: checkDiskSpace counts the resend twice, as a reservation and as bytes on the disk, and enforceCopyLimits drops requested
copies for the difference. The first is the open source of the resend and frees nothing, so the next one goes too. A file that
is not urgent waits only copyDropDelay (250 ms), and then does the same.
CONTROL=1 sends the small file after the resends.
"""

import os
import shutil
import threading

from uplink_harness import (
    IS_CONTROL, MB, Node, link_harness, read_tree, recover_base, replace_output_disk, report_verdict, require_condition, send_file,
    start_base_with_disk, visit_nodes, wait_until,
)

link_harness.tmpfs("station-disk", 145 * MB)
base = start_base_with_disk(f"""delivery_hook = ["sh", "-c", 'cp "$COURIER_DESTINATION" {os.path.abspath("archive")}/']\n""")
station, relay = Node("station", "station", dir="station-disk/node"), Node("relay", "relay")
visit_nodes(relay, base, station)
paths = [f"trace-{index}" for index in range(3)]
for path in paths:
    send_file(station, path, os.urandom(30 * MB))
visit_nodes(relay, station, base, station)
shutil.rmtree("source")
require_condition(lambda: station.status().get("unarchived_files") == len(paths), "second copies")
if "dropped copies" in station.log():
    raise RuntimeError("the station has dropped a copy before the request")

replace_output_disk(base)
os.mkdir("archive")
base.cli("recover", "--approve", "resume,resend", check=False)
visit_nodes(relay, base)
contact = threading.Thread(target=visit_nodes, args=(relay, station))
contact.start()
if IS_CONTROL:
    require_condition(lambda: station.log().count("accepted a requested file again") == len(paths), "resends")
for index in range(100):
    send_file(station, f"event-{index}", os.urandom(1000), "--priority", "urgent")
    if index >= 10 and ("dropped copies" in station.log() or station.log().count("accepted a requested file again") == len(paths)):
        break
contact.join()
output = recover_base(station, relay, base)


def list_missing() -> list[str]:
    return [path for path in paths if not os.path.exists(f"archive/{path}")]


is_complete = wait_until(lambda: not list_missing(), 10)
report_verdict(is_complete, f"never archived: {list_missing()}; recover: {[line for line in output.splitlines() if line.startswith('lost')]}")
