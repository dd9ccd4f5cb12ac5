#!/usr/bin/env python3
"""A growing file whose header is rewritten at its end is blocked by its acked start.

Promise (C10, C14, C27): a file needs its size plus 4 MiB at the base, and a delta cannot stall a version.
Steps: the base has an empty disk of 40 MB. It acks the first 16 MB of a watched file and refuses the next 6 MB.
The writer then appends 2 MB and rewrites the first 200 KB. The file is accepted, and never delivered.
Probable cause: spliceVersion rejects a rewrite without room for a fork, and abandons the acked bytes, beside which the replacement does not fit.
CONTROL=1 omits the rewrite.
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
require_condition(lambda: trips(1, [relay], [base, station]) or all(file["size_bytes"] != 6 * MB for file in station.files("--state", "partial")), "no refusal")
if not IS_CONTROL:
    with open(path, "r+b") as source:
        source.write(os.urandom(200_000))
grow_files(station, [path], 2 * MB)

wait_for_acceptance(station, [path])
for _ in range(12):
    trips(1, [relay], [station, base], gap=DAY / 2)
    if base.out():
        break
states = [(file["path"], file["size_bytes"], file["state"]) for file in station.files()]
verdict(read_file("disk/base/delivered/station/" + path) == read_file(path), f"delivered: {base.out()}; station: {states}; warnings: {base.warnings()}")
