#!/usr/bin/env python3
"""The name of a growing file stays in growing/ after its delivery if its absolute path at the base exceeds 4,095 bytes.

Promise (K15): the name disappears when a version arrives. Paths may have 4,096 bytes (C4).
Got: the link and its disk space stay.
Cause: createLink links relative to a directory, but removeLink passes the absolute path and ignores ENAMETOOLONG.
CONTROL=1 uses a path of 3,830 bytes instead of 4,074.
"""

import os
import subprocess
from pathlib import Path

from growth_harness import *

PATH: str = "data/" + "f" * (11 if os.environ.get("CONTROL") == "1" else 255)
PREFIX: str = "/".join(["d" * 200] * 19)
base = Node("base", "base", clock=True)
station = Node("station", "station", clock=True, config=format_watch(f'prefix = "{PREFIX}"'))


def list_growing_sizes() -> list[str]:
    return subprocess.run(["find", "base/growing", "-type", "f", "-printf", "%s "], capture_output=True, text=True).stdout.split()


for _ in range(4):
    advance(SETTLE_SECONDS / 2)
    append_bytes(PATH, 50_000)
    require_condition(lambda: [file["size_bytes"] for file in station.files()] == [os.path.getsize(PATH)], "scan")
require_condition(lambda: meet(station, base) and any(path.stat().st_size >= 200_000 for path in Path("base").rglob("basis/*")), "increment")
require_condition(lambda: advance(5 * SETTLE_SECONDS) or meet(station, base) and base.files("--state", "delivered"), "delivery")
verdict(wait_until(lambda: not list_growing_sizes(), 8), f"sizes in growing/ after the delivery: {list_growing_sizes()}")
