#!/usr/bin/env python3
"""A watch below the target of a linked store is refused, although it has none of the node's files.

Steps: store is a link to the data disk, and the instrument writes to a directory of that disk.
Expected: the watch and `send` work, and the directories of the store itself stay refused.
Got: `config check`, the scans and `send` refuse the instrument's directory.
CONTROL=1 does not link the store.
"""

import shutil

from ingest_harness import *

base = Node("base", "base").start_daemon()
station = Node("station", "station", config=format_watch("disk/instrument"))
if not IS_CONTROL:
    for child in (station.directory / "store").iterdir():
        shutil.move(child, "disk")
    (station.directory / "store").rmdir()
    (station.directory / "store").symlink_to(WORK_DIRECTORY / "disk")
content = write_file("disk/instrument/trace", os.urandom(1000))
write_file("disk/reports/daily", b"report")
if run_client(station, "config", "check").returncode != 0:
    report_verdict(False, "config check refuses the instrument's directory")
Node("relay", "relay").start_daemon(station.start_daemon(), base)
is_delivered = wait_until(lambda: read_delivered("instrument/trace") == content, 30)
is_sent = run_client(station, "send", "disk/reports").returncode == 0
is_gossip_sent = run_client(station, "send", str(station.directory / "store/gossip")).returncode == 0
report_verdict(is_delivered and is_sent and not is_gossip_sent, f"{is_delivered=}, {is_sent=}, {is_gossip_sent=}")
