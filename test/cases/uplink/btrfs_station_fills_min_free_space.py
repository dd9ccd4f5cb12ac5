#!/usr/bin/env python3
"""During an uplink outage, a station on Btrfs accepts files far into `min_free_space` instead of dropping second copies.

Promise (C3, docs/station.md#disk-space): the station leaves `min_free_space` to the instruments that share the disk.
Steps: the base's hook fails, so the station keeps copies of 10 files of 4 MB. It has 1 MB above `min_free_space`. 40 more files are sent.
Got: the store grows by many files, and the free space after a sync is that far below `min_free_space`.
Cause: freedSpace credits each deleted spool file, and withdraws the credit only when a measurement shows an increase. The write of
the next file hides that increase, so the space counts twice. Each further drop renews the timeout of the whole credit.
CONTROL=1 uses ext4. It needs root and btrfs-progs.
"""

import os
import shutil
import subprocess

from uplink_harness import IS_CONTROL, MB, Node, link_harness, report_verdict, require_condition, send_file, visit_nodes

COPY_COUNT = 10


def measure_free_bytes() -> int:
    subprocess.run(["sync", "--file-system", "disk"], check=True)
    return shutil.disk_usage("disk").free


with open("disk.image", "wb") as image:
    image.truncate(300 << 20)
subprocess.run(["mkfs.ext4" if IS_CONTROL else "mkfs.btrfs", "-q", "disk.image"], check=True, capture_output=True)
os.mkdir("disk")
subprocess.run(["mount", "-o", "loop", "disk.image", "disk"], check=True)
link_harness.MOUNTS.append(os.path.abspath("disk"))

base = Node("base", "base", config='delivery_hook = ["false"]')
station, relay = Node("station", "station", dir="disk/station"), Node("relay", "relay")
visit_nodes(relay, base, station)
for index in range(COPY_COUNT):
    send_file(station, f"trace-{index}", os.urandom(4 * MB))
visit_nodes(relay, station, base, station)
require_condition(lambda: station.status().get("unarchived_files") == COPY_COUNT, "second copies")
station.stop()
reserve_bytes = measure_free_bytes() - MB
with open("disk/station/courier.toml", "a") as config:
    config.write(f'min_free_space = "{reserve_bytes}B"\n')
station.start()
exit_codes: set[int] = set()
for index in range(40):
    exit_codes.add(station.send(link_harness.make(f"new-{index}", 4 * MB), check=False).returncode)
    os.remove(f"new-{index}")
station.stop()
spare_bytes = max(measure_free_bytes() for _ in range(3)) - reserve_bytes
report_verdict(spare_bytes >= -5 * MB, f"exit codes of send: {exit_codes}; {spare_bytes} bytes are free above a min_free_space of {reserve_bytes}")
