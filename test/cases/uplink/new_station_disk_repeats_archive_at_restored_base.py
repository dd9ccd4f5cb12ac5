#!/usr/bin/env python3
"""The base delivers an archive of watched files, and the packaged rclone hook moves them to the remote. The base is
restored from a backup that lacks no delivery. Before it has heard of that, the station gets a new disk for its store, and
reconciles the unchanged archive. docs/promises.md now lists this as a limit.

Expected: only paths and hashes travel, and no file of the archive is delivered again, as in release 0.3.0.
Got: the whole archive travels again, is delivered a second time, and is passed to the hook.

CONTROL=1 has no restore of the base. It uses the harness of test/cases/uplink, and needs rclone.
"""

import os
import shutil

from uplink_harness import (
    IS_CONTROL, MB, format_hook, format_watch, meet, report_verdict, require_condition, start_fleet, visit_nodes, write_file,
)

FILE_COUNT = 3
for index in range(FILE_COUNT):
    write_file(f"data/{index}", os.urandom(MB))
    os.utime(f"data/{index}", (10**9, 10**9))
station, relay, base = start_fleet(format_hook("move"), format_watch())
require_condition(lambda: sum(file["state"] == "accepted" for file in station.files()) == FILE_COUNT, "acceptance")
visit_nodes(relay, station, base)
require_condition(lambda: sum(bool(file.get("archived_at")) for file in base.files()) == FILE_COUNT, "upload")
base.cli("backup", "backup")
visit_nodes(relay, base, station)

if not IS_CONTROL:
    base.stop()
    shutil.rmtree("base")
    shutil.copytree("backup", "base")
    os.makedirs("base/delivered", exist_ok=True)
    base.cli("recover", "--approve", "new-store")
    base.start()
    visit_nodes(relay, base)

station.stop()
shutil.rmtree("station/store")
station.cli("recover", "--approve", "new-store")
station.start()
link_bytes = 0


def run_round_trip() -> bool:
    global link_bytes
    link_bytes += meet(relay, station).bytes
    meet(relay, base)
    return sum(file["state"] == "delivered" and file["path"].startswith("data/") for file in station.files()) == FILE_COUNT


require_condition(run_round_trip, "reconciliation")
delivery_count = sum(file["path"].startswith("data/") and bool(file.get("destination")) for file in base.files())
report_verdict(delivery_count == FILE_COUNT, f"{delivery_count} deliveries of {FILE_COUNT} files; {link_bytes} bytes on the station's link")
