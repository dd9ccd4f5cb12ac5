#!/usr/bin/env python3
"""The pieces of a compressed file that exceeds the base's disk do not count as stranded, so they block a file that the relays could split.

Promise (P3, docs/scheduler.md#nearly-full-disks): the pieces of a file that exceeds the base are stranded, and every node subtracts
them from the relay's quota. A file that no route can then carry whole is split. Otherwise `pieces_stranded` names the file to expire.
Steps: the base has a disk of 30 MB, and two relays have 8 MB each. A file of 40 MB, which compresses to 4 MB, reaches both relays.
A file of 5 MB follows, and each relay makes 20 daily round trips.
Got: the second file never leaves the station, and no node warns `pieces_stranded`.
Cause: findStranded compares only the payload with the base's quota, and the base does not report a file that it cannot expand.
CONTROL=1 has a base disk of 100 MB. It needs root for a tmpfs.
"""

from growth_harness import *

IS_CONTROL = os.environ.get("CONTROL") == "1"
tmpfs("disk", (100 if IS_CONTROL else 30) * MB)
base, station = Node("base", "base", dir="disk/base", clock=True), Node("station", "station", clock=True)
relays = [Node(f"relay-{index}", "relay", quota=8 * MB, clock=True) for index in range(2)]
trips(2, relays, [base, station])
with open("survey", "wb") as file:
    file.write(os.urandom(4 * MB) + bytes(36 * MB))
station.send("survey")
trips(1, relays, [station])
if not all(relay.status()["used_bytes"] > 3.5 * MB for relay in relays):
    raise RuntimeError("a relay lacks the first file")
trips(1, relays, [base])
station.send(make("trace", 5 * MB))
for _ in range(20):
    trips(1, relays, [station, base], gap=DAY / 4)
    if "station/trace" in base.out():
        break
warnings = sorted({code for node in NODES for code in node.warnings()})
reasons = {file["path"]: file.get("reason_code") for file in station.files()}
verdict("station/trace" in base.out() or "pieces_stranded" in warnings, f"delivered: {base.out()}; reasons: {reasons}; warnings: {warnings}")
