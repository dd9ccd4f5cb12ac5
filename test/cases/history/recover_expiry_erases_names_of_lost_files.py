#!/usr/bin/env python3
"""The runbook's `recover --approve expire` at a station erases the only list of the lost files' names (K31, K35, O6).

base.md: "The base knows the names of a station's latest 1,000 expired files."
Steps: send a file. A relay without room for it carries the catalogue to the base. The station loses its store. Repeat
`recover --approve expire`, which prints only the ID, refers to the base for the name, and asks to repeat `send`.
CONTROL=1 expires the file with the store intact.
Expected: the base lists the file as `expired`, with its path.
Got: once the expiry arrives, `files` at the base has no row for it, although `status` counts it. No node can name the file any more.
Cause: the lost store's catalogue is dropped when its files are settled, and the new store's exceptions cannot name the expired IDs.
"""

import os

from fleet_harness import Node, check_setup, finish
from history_harness import IS_CONTROL, get_file, run_round_trips, send_file, wipe_store

base, station, relay = Node("base", "base"), Node("ridge", "station"), Node("truck", "relay", quota="2MB")
run_round_trips(relay, station, base)
file_id = send_file(station, "image.raw", os.urandom(3_000_000))
run_round_trips(relay, station, base)
check_setup(get_file(base, file_id).get("path") == "image.raw", "the base does not know the name")
if IS_CONTROL:
    station.run_client("expire", file_id)
else:
    wipe_store(station)
for _ in range(10):
    run_round_trips(relay, station, base)
    if (result := station.run_client("recover", "--approve", "expire", check=False)).returncode == 0:
        break
check_setup(result.returncode == 0, "recover did not finish")
run_round_trips(relay, station, base, 3)
row = get_file(base, file_id)
print(result.stdout.decode(), base.run_client("files", "--by-day").stdout.decode())
finish(row.get("path") == "image.raw", f"the base counts {base.get_status().get('expired_files')} expired files, and lists {row or 'none'}")
