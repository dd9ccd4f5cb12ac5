#!/usr/bin/env python3
"""A growing file that is renamed before a refusal reaches the station is blocked by its acked start.

Promise (C10, C14, C27): a file needs its size plus 4 MiB at the base, and a delta cannot stall a version.
Steps: the base has an empty disk of 40 MB. It acks the first 16 MB of a watched file and refuses the next 6 MB.
The file is renamed and gets one more increment before the refusal arrives. It is accepted at 26 MB, and never delivered.
Cause: rewindTip reads the tip of the refused increment's path, but continueChain has moved the tip to the new path.
The station starts a new chain, which does not fit beside the acked bytes. CONTROL=1 omits the rename.
It needs root for a tmpfs.
"""

from growth_harness import *

IS_CONTROL: bool = os.environ.get("CONTROL") == "1"
path: str = "data/recording"
tmpfs("disk", 40 * MB)
base = Node("base", "base", dir="disk/base", clock=True)
station, relay = Node("station", "station", clock=True, config=format_watch()), Node("relay", "relay", clock=True)
trips(1, [relay], [base, station])
grow_files(station, [path], 16 * MB)
send_increments(relay, station, 1)
require_condition(lambda: trips(1, [relay], [base, station]) or not station.files("--state", "partial"), "no ack")
grow_files(station, [path], 6 * MB)
send_increments(relay, station, 1)
if not IS_CONTROL:
    os.rename(path, path + ".1")
    path += ".1"
grow_files(station, [path], 2 * MB)
send_increments(relay, station, 2)
require_condition(lambda: trips(1, [relay], [base, station]) or all(file["size_bytes"] != 6 * MB for file in station.files("--state", "partial")), "no refusal")
grow_files(station, [path], 2 * MB)

wait_for_acceptance(station, [path])
for _ in range(12):
    trips(1, [relay], [station, base], gap=DAY / 2)
    if base.out():
        break
states = [(file["path"], file["size_bytes"], file["state"]) for file in station.files()]
verdict(read_file("disk/base/delivered/station/" + path) == read_file(path), f"delivered: {base.out()}; station: {states}; warnings: {base.warnings()}")
