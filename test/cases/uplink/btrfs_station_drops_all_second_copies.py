#!/usr/bin/env python3
"""A station on Btrfs drops all of its second copies when one new file needs the room of one copy.

Promise (K28, docs/base.md#second-copy): the oldest copies are dropped only to make room for a new file or for `min_free_space`.
Steps: the base's hook fails, so the station keeps copies of 20 delivered files of 2 MB. `min_free_space` leaves 1 MB of its disk.
Another file of 2 MB is sent.
Expected: one or two copies are dropped.
Got: all 20 are dropped, and the new file is still refused.
Cause: enforceCopyLimits drops copies until statfs shows the space. Btrfs reports the space of a deleted file only after its next
transaction commit, up to 30 s later, so the loop ends when no copy is left. XFS frees space in the background, and does the same in some runs.
CONTROL=1 uses ext4. It needs root and btrfs-progs.
"""

import os
import shutil
import subprocess

from uplink_harness import IS_CONTROL, MB, Node, link_harness, report_verdict, require_condition, send_file, visit_nodes

COPY_COUNT = 20
with open("disk.image", "wb") as image:
    image.truncate(400 << 20)
subprocess.run(["mkfs.ext4" if IS_CONTROL else "mkfs.btrfs", "-q", "disk.image"], check=True, capture_output=True)
os.mkdir("disk")
subprocess.run(["mount", "-o", "loop", "disk.image", "disk"], check=True)
link_harness.MOUNTS.append(os.path.abspath("disk"))

base = Node("base", "base", config='delivery_hook = ["false"]')
station, relay = Node("station", "station", dir="disk/station"), Node("relay", "relay")
visit_nodes(relay, base, station)
for index in range(COPY_COUNT):
    send_file(station, f"trace-{index}", os.urandom(2 * MB))
visit_nodes(relay, station, base, station)
require_condition(lambda: station.status().get("unarchived_files") == COPY_COUNT, "second copies")
station.stop()
subprocess.run(["sync", "--file-system", "disk"], check=True)
with open("disk/station/courier.toml", "a") as config:
    config.write(f'min_free_space = "{shutil.disk_usage("disk").free - MB}B"\n')
station.start()
if "dropped copies" in station.log():
    raise RuntimeError("the station has dropped a copy before the new file")

outcome = station.send(link_harness.make("new-trace", 2 * MB), check=False)
dropped_count = sum(int(line.rpartition("file_count=")[2]) for line in station.log().splitlines() if "dropped copies" in line)
store_bytes = sum(os.path.getsize(os.path.join(parent, name)) for parent, _, names in os.walk("disk/station/store/station") for name in names)
report_verdict(
    dropped_count <= 3 and outcome.returncode == 0,
    f"{dropped_count} of {COPY_COUNT} copies dropped; {store_bytes} bytes left in the store; send: exit {outcome.returncode} {outcome.stderr.strip()!r}",
)
