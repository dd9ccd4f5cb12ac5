#!/usr/bin/env python3
"""While second copies fill the station's disk, no space is kept for a large refused file, and smaller ones starve it.

Promise (K10, K28): freed space is kept for the oldest refused watched file, and second copies count as free space.
Steps: the base's hook fails. The station has a disk of 30 MB, and 8 MB are pending whenever it scans. A watched file of 21 MB is refused.
Before each of 10 round trips, another file of 8 MB is offered.
Got: every later file is accepted, and the large one stays refused.
Cause: canEventuallyFit adds the parity cache and the pending bytes to the free disk, but not the kept copies, so the file never
becomes a waiter.
CONTROL=1 has no hook, and therefore no copies. It needs root for a tmpfs.
"""

import os

from uplink_harness import IS_CONTROL, MB, Node, format_watch, link_harness, report_verdict, require_condition, visit_nodes, wait_until

link_harness.tmpfs("disk", 30 * MB)
base = Node("base", "base", config="" if IS_CONTROL else 'delivery_hook = ["false"]')
station, relay = Node("station", "station", dir="disk/station", config=format_watch()), Node("relay", "relay")
visit_nodes(relay, base, station)


def run_round_trip(index: int) -> bool:
    """Offers a file, and reports whether it was accepted. Its ack returns with the next call."""
    outcome = station.send(link_harness.make(f"trace-{index}", 8 * MB), check=False)
    visit_nodes(relay, station, base)
    return outcome.returncode == 0


def get_state() -> str:
    return next((file["state"] for file in station.files() if file["path"] == "data/video"), "")


for index in range(3):
    run_round_trip(index)
os.rename(link_harness.make("video", 21 * MB), "data/video")
require_condition(lambda: get_state() == "refused", "refusal")
accepted_count = 0
for index in range(3, 13):
    if not run_round_trip(index):
        wait_until(lambda: get_state() != "refused")
        break
    accepted_count += 1
report_verdict(get_state() != "refused", f"data/video is {get_state()}; {accepted_count} later files were accepted")
