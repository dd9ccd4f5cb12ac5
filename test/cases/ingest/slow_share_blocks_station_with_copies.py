#!/usr/bin/env python3
"""While second copies fill the quota, one slow acceptance stops every other watch, and frames are lost. Harness: ingest.

Steps: the base's hook fails, so the station's quota fills with second copies. One watch copies a file from a share at 100 kB/s.
A camera replaces a file in another, local watch every 8 s (settle_time is 1 s). The script needs root and rclone.
Expected: copies count as free space, so every frame is accepted (K7, K11), as in release 0.3.0.
Got: each frame waits for the reservation of the slow file, and is replaced meanwhile.
CONTROL=1 has a quota that the copies do not fill.
"""

import hashlib

from ingest_harness import *

os.mkdir("server")
mount_share("server", "share", "--bwlimit", "100k", "--buffer-size", "0", "--dir-cache-time", "0s")
station, relay, base = start_fleet(
    format_watch("camera") + format_watch("share"), "--quota", "100MB" if IS_CONTROL else "26MB", base_config='delivery_hook = ["false"]'
)
for index in range(19):
    station.send_file(f"traces/{index}", os.urandom(MB))
station.wait_for_acks()
write_file("video", os.urandom(6 * MB))
os.rename("video", "server/video")
time.sleep(12)
digests: set[str] = set()
for _ in range(4):
    digests.add(hashlib.sha256(write_file("frame", os.urandom(2 * MB))).hexdigest())
    os.rename("frame", "camera/latest")
    time.sleep(8)
print("warnings:", station.list_warnings(), "pending bytes:", station.get_status()["pending_bytes"])
require_condition(lambda: read_delivered("share/video"), "delivery of the slow file")


def count_delivered_frames() -> int:
    return len(digests & {file["sha256"] for file in base.list_files() if file["state"] == "delivered"})


report_verdict(wait_until(lambda: count_delivered_frames() == 4, 15), f"{count_delivered_frames()} of 4 frames were delivered")
