#!/usr/bin/env python3
"""`courier rewind` rebuilds the acked content of a growing file after an edit has overwritten it and the base was killed.

Control: the same.
"""

import json
import os
import signal
from pathlib import Path

from growth_harness import SETTLE_SECONDS, Node, advance, append_bytes, cli, format_watch, meet, require_condition, verdict

SOURCE, GROWING, DELIVERED = Path("data/day"), Path("base/growing/station/data/day"), Path("base/delivered/station/data/day")
base, station = Node("base", "base", clock=True), Node("station", "station", clock=True, config=format_watch())
for _ in range(4):
    advance(SETTLE_SECONDS / 2)
    append_bytes(str(SOURCE), 50_000)
    require_condition(lambda: [file["size_bytes"] for file in station.files()] == [SOURCE.stat().st_size], "scan")
acked = SOURCE.read_bytes()
require_condition(lambda: meet(station, base) and GROWING.exists() and GROWING.read_bytes() == acked, "increment")
with SOURCE.open("r+b") as source:
    source.write(os.urandom(500))
require_condition(lambda: advance(5 * SETTLE_SECONDS) or meet(station, base) and DELIVERED.exists(), "delivery")
base.stop(signal.SIGKILL)

(log,) = Path("base/overwritten/station").iterdir()
(state,) = map(json.loads, cli("rewind", "--json", log).stdout.splitlines())
cli("rewind", log, "--state", state["id"], "--from", DELIVERED, "--output", "earlier")
refusal = cli("rewind", log, "--state", state["id"], "--from", log, "--output", "wrong", check=False)
is_refused = refusal.returncode == 1 and not os.path.exists("wrong")
verdict(Path("earlier").read_bytes() == acked != DELIVERED.read_bytes() and is_refused, f"state: {state}; with another file: {refusal.stderr.strip()}")
