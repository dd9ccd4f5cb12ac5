#!/usr/bin/env python3
"""A hook uploads each file and leaves a stub. The base's node directory is on a small disk, and its output and work
directories are on a large one. Uses link_harness, and needs root.

Expected (O16, O21): `request resend` and `push` work, because the store's disk has room for the whole history.
Got: each stub takes an inode in store/base/stubs/, which nothing frees. The disk runs out of inodes with 96% of its
bytes free. `push`, and at 0 free inodes `request resend`, then fail with "no space left on device". Deliveries continue.

CONTROL=1 has a hook that deletes its file.
"""

import json
import os
import subprocess
import sys
import time

sys.argv[1:] = [os.environ["COURIER"]]
from link_harness import MOUNTS, Link, Node, make, tmpfs, verdict  # noqa: E402

DISK_BYTES, BYTES_PER_INODE = 8 << 20, 16384  # The ratio is the default of ext4 for disks from 512 MB.
FILE_COUNT = DISK_BYTES // BYTES_PER_INODE + 20

tmpfs("disk", "400m")
with open("disk/system.image", "wb") as image:
    image.truncate(DISK_BYTES)
subprocess.run(["mkfs.ext4", "-q", "-i", str(BYTES_PER_INODE), "disk/system.image"], check=True)
os.mkdir("system")
subprocess.run(["mount", "-o", "loop", "disk/system.image", "system"], check=True)
MOUNTS.append(os.path.abspath("system"))
for directory in ("disk/output", "disk/archive"):
    os.mkdir(directory)
disk = os.path.abspath("disk")
hook = f'cp "$COURIER_DESTINATION" {disk}/archive/ && {"rm " if os.environ.get("CONTROL") == "1" else ": >"}"$COURIER_DESTINATION"'
config = f'delivery_hook = {json.dumps(["sh", "-c", hook])}\noutput_directory = "{disk}/output"\nwork_directory = "{disk}/work"'
base = Node("base", "base", dir="system/base", config=config, start=False)
base.cli("init", "store")
base.start()
station = Node("station", "station", dir="disk/station")

for index in range(FILE_COUNT):
    make(f"data/{index}", 100)
station.send("data")
link, deadline = Link(station, base), time.monotonic() + 300
while len(os.listdir("disk/archive")) < FILE_COUNT and os.statvfs("system").f_ffree > 0:
    if time.monotonic() > deadline:
        raise RuntimeError("timeout: uploads")
    time.sleep(0.5)
time.sleep(10)
space = os.statvfs("system")
results = [base.cli("request", "resend", "data/0", check=False), base.cli("push", "--fleet", "fleet", "--to", "station", "data/0", check=False)]
errors = [result.stderr.strip() for result in results if result.returncode]
verdict(not errors, f"{space.f_ffree} inodes and {100 * space.f_bfree // space.f_blocks}% of the bytes are free; warnings: {base.warnings()}; errors: {errors}")
