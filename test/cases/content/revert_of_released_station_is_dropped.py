#!/usr/bin/env python3
"""A station of release 0.3.0 sends version 1, the base is backed up, and version 2 follows. A hook moves both away.
The base is restored and hears the ack of version 2. The station loses its store, and its source is reverted with cp -p.

Expected (C23, O10): the revert is delivered.
Got: an inquiry without ChangedAt counts as untouched, so it is acked as a duplicate and the uplink keeps version 2.

CONTROL=1 runs the station with the present release. It uses node_harness, and needs COURIER_0_3_0.
"""

import json
import os
import shutil
from pathlib import Path

from node_harness import BINARY, WORK_DIRECTORY, Node, report_verdict, require_condition

STATION_COMMAND = (BINARY if os.environ.get("CONTROL") == "1" else os.environ["COURIER_0_3_0"],)
FIRST, SECOND = os.urandom(50_000), os.urandom(40_000)


def write_source(content: bytes, modification_time: int) -> None:
    Path("next").write_bytes(content)
    os.utime("next", (modification_time, modification_time))
    os.rename("next", "data/table")


def count_archived(node: Node) -> int:
    return sum(bool(file.get("archived_at")) for file in node.list_files() if file["path"])


os.mkdir("data")
hook = ["sh", "-c", f'mv "$COURIER_DESTINATION" {WORK_DIRECTORY}/upload']
base = Node("base", "base", config=f"delivery_hook = {json.dumps(hook)}").start_daemon()
station = Node("station", "station", config=f'[[watch]]\ndirectory = "{WORK_DIRECTORY}/data"\nsettle_time = "1s"')
write_source(FIRST, 10**9)
station.start_daemon(base, command=STATION_COMMAND)
require_condition(lambda: count_archived(base) == 1, "upload of version 1")
base.run_command("backup", "backup")
write_source(SECOND, 10**9 + 100)
require_condition(lambda: count_archived(station) == 2, "upload of version 2")

base.stop_daemon()
shutil.rmtree("base")
shutil.copytree("backup", "base")
os.makedirs("base/delivered", exist_ok=True)
base.run_command("recover", "--approve", "new-store")
station.stop_daemon()
relay = Node("relay", "relay").start_daemon()
station.start_daemon(relay, command=STATION_COMMAND).run_command("wait", "--until", "contact-done", "--timeout", "180s")
station.stop_daemon()
base.start_daemon(relay)
require_condition(lambda: len(base.list_files()) == 2, "ack of version 2")

write_source(FIRST, 10**9)
shutil.rmtree("station/store")
station.run_command("recover", "--approve", "new-store")
station.start_daemon(base, command=STATION_COMMAND)
require_condition(lambda: count_archived(base) == 2, "result of the inquiry")
is_reverted = Path("upload").read_bytes() == FIRST
report_verdict(is_reverted, f"the uplink has the reverted content: {is_reverted}; duplicates: {sum('duplicate' in file for file in base.list_files())}")
