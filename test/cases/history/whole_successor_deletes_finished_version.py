#!/usr/bin/env python3
"""The base deletes a finished version although the next one travelled whole (C24).

base.md: a version that the next one extends "is not kept, unless it was finished and the next one travelled whole".
Steps: send a file of 100 kB and deliver it. Append to it, send it and deliver it. That first change travels whole. There is no fault.
CONTROL=1 uses a file of 10 kB.
Expected: version 1 is in versions/. Got: it is deleted without `prune`. Its bytes remain only as the start of version 2.
Cause: delivery.mayDropSuperseded tests secret.Delta != nil, but storeVersion gives every edited file of 32 KiB or more a Delta
without a reference when it travels whole.
"""

import os

from fleet_harness import Node, check_setup, finish
from history_harness import IS_CONTROL, get_file, run_round_trips, send_file

base, station, relay = Node("base", "base"), Node("ridge", "station"), Node("truck", "relay")
content = os.urandom(10_000 if IS_CONTROL else 100_000)
send_file(station, "table.dat", content)
run_round_trips(relay, station, base)
second_id = send_file(station, "table.dat", content + os.urandom(1000))
run_round_trips(relay, station, base, 2)
second = get_file(base, second_id)
check_setup(second.get("state") == "delivered" and not second.get("saved_bytes"), f"version 2 did not arrive whole: {second}")
versions = [file for file in (base.directory / "versions").rglob("*") if file.is_file()]
finish(any(file.read_bytes() == content for file in versions), f"files in versions/: {[file.name for file in versions]}")
