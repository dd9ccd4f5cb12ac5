#!/usr/bin/env python3
"""A station with nothing pending refuses a file, because second copies of small files fill its disk and are not dropped.

Promise (K28, docs/base.md#second-copy): copies count as free space, and the oldest are dropped to make room for a new file.
Steps: the base's hook fails. A station with a disk of 3 MB sends 150 files of 200 bytes one at a time, and gets their acks.
It is then offered a file of 1.5 MB.
Got: `send` exits 3 until the hook works again.
Cause: each spool file takes at least 12 KiB, but copyTable.sizeBytes has only the payloads. checkDiskSpace therefore concludes that
dropping every copy would not suffice, and drops none.
CONTROL=1 has no hook, and therefore no copies. It needs root for a tmpfs.
"""

import os

from uplink_harness import IS_CONTROL, MB, Node, link_harness, report_verdict, send_file, visit_nodes, wait_until

link_harness.tmpfs("disk", 3 * MB)
base = Node("base", "base", config="" if IS_CONTROL else 'delivery_hook = ["false"]')
station, relay = Node("station", "station", dir="disk/station"), Node("relay", "relay")
visit_nodes(relay, base, station)
for index in range(150):
    send_file(station, f"reading-{index}", os.urandom(200))
visit_nodes(relay, station, base, station)
station.cli("wait", "--until", "delivered", "--timeout", "60s")
link_harness.make("photo", 1.5 * MB)
is_accepted = wait_until(lambda: station.send("photo", check=False).returncode == 0, 8)
report_verdict(is_accepted, station.send("photo", check=False).stderr.splitlines()[0])
