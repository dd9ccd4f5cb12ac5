#!/usr/bin/env python3
"""A watched bulk file above 75% of the quota makes a nearly empty station refuse every other bulk file.

Promise (C2, K10): bulk files are refused only from 75% of the quota, and space is kept for a refused file so that it gets accepted.
Steps: the quota is 10 MB. One normal file of 1 kB is pending at any time, as at a station with a steady instrument. A watched bulk file
of 8 MB appears, and then one of 1 kB. A relay makes 8 round trips.
Got: both stay refused, although the station is 0.02% full.
Cause: canEventuallyFit asks countAvailableBytes about an empty station, which lifts the bulk limit, so the large file claims 8 MB.
The claim does not apply to normal files, so the station never becomes empty, and the claim never ends.
CONTROL=1 makes the large file 11 MB, which claims nothing.
"""

import os

from uplink_harness import IS_CONTROL, MB, Node, format_watch, link_harness, report_verdict, require_condition, send_file, visit_nodes, wait_until

base, relay = Node("base", "base"), Node("relay", "relay")
station = Node("station", "station", quota=10 * MB, config=format_watch("[[watch.rule]]", 'pattern = "*"', 'priority = "bulk"'))
visit_nodes(relay, base, station)


def get_state(path: str) -> str:
    return next((file["state"] for file in station.files() if file["path"] == path), "")


send_file(station, "trace", os.urandom(1000))
os.rename(link_harness.make("video", (11 if IS_CONTROL else 8) * MB), "data/video")
require_condition(lambda: get_state("data/video") == "refused", "refusal")
os.rename(link_harness.make("photo", 1000), "data/photo")
for index in range(8):
    send_file(station, f"trace-{index}", os.urandom(1000))
    visit_nodes(relay, station, base)
is_accepted = wait_until(lambda: get_state("data/photo") in ("accepted", "protected", "delivered"), 10)
report_verdict(is_accepted, f"refused: {[(file['path'], file.get('reason')) for file in station.files('--state', 'refused')]}")
