#!/usr/bin/env python3
"""A station with nothing pending sends no increment while second copies fill its quota.

Promise (K14, K28): a growing file sends its new bytes at the start of a contact unless the station is over half full, and second
copies count as free space.
Steps: the base's hook fails, so copies of four delivered files fill a quota of 10 MB. A watched log grows to 0.6 MB, and a relay
makes three round trips.
Got: the base has no byte of the log. `status` shows an empty station, and neither it nor the log gives a reason.
Cause: reserveSpace counts every kept copy as used for an increment, and AcceptIncrement discards the refusal. Copies give way only to
the size of each new file, so they fill the quota for the rest of an uplink outage.
CONTROL=1 has a hook that succeeds, and therefore no copies.
"""

import os
from pathlib import Path

from growth_harness import *

IS_CONTROL: bool = os.environ.get("CONTROL") == "1"
base = Node("base", "base", clock=True, config=f'delivery_hook = ["{"true" if IS_CONTROL else "false"}"]')
station, relay = Node("station", "station", quota=10 * MB, clock=True, config=format_watch()), Node("relay", "relay", clock=True)
trips(1, [relay], [base, station])
for index in range(4):
    station.send(make(f"trace-{index}", 2.4 * MB))
trips(2, [relay], [station, base, station])
require_condition(lambda: (station.status().get("unarchived_files") or 0) == (0 if IS_CONTROL else 4), "acks")
grow_files(station, ["data/log"], 600_000)
trips(3, [relay], [station, base])


def count_growing_bytes() -> int:
    return sum(path.stat().st_size for path in Path("base").rglob("growing/station/data/log"))


has_arrived = wait_until(lambda: count_growing_bytes() >= 600_000, 5)
print(station.cli("status").stdout)
verdict(has_arrived, f"the base has {count_growing_bytes()} bytes of the log; warnings of the station: {station.warnings()}")
