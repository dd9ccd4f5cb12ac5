#!/usr/bin/env python3
"""A growing file that is renamed and truncated overwrites its acked bytes at the base, although a scan has seen the truncation.

Promise (K16; docs/formats/deltas.md): the base keeps every acked byte, and a file that has shrunk at a scan starts a new chain.
Steps: 200 kB of a log are acked. A rotation renames it and cuts its last 3 kB. After a scan, the writer appends to it.
Got: no file at the base has the 200 kB.
Cause: EndTruncatedChain finds the tip only by path, whereas continueChain also finds it by inode.
CONTROL=1 omits the rename.
"""

import os

from growth_harness import *

NEW_PATH: str = "data/log" if os.environ.get("CONTROL") == "1" else "data/log.1"
base, relay = Node("base", "base", clock=True), Node("relay", "relay", clock=True)
station = Node("station", "station", clock=True, config=format_watch())
trips(1, [relay], [base, station])
grow_files(station, ["data/log"], 200_000)
acked_content = read_file("data/log") or b""
send_increments(relay, station, 1)
require_condition(lambda: trips(1, [relay], [base, station]) or not station.files("--state", "partial"), "ack")
require_condition(lambda: find_copies("base", acked_content), "growing file")
os.rename("data/log", NEW_PATH)
os.truncate(NEW_PATH, 197_000)
require_condition(lambda: any(file["size_bytes"] == 197_000 for file in station.files()), "scan")
append_bytes(NEW_PATH, 50_000)
wait_for_acceptance(station, [NEW_PATH])
require_condition(lambda: trips(1, [relay], [station, base]) or read_file("base/delivered/station/" + NEW_PATH) == read_file(NEW_PATH), "delivery")
copies = find_copies("base", acked_content)
verdict(bool(copies), f"files at the base that have the acked bytes: {copies}")
