#!/usr/bin/env python3
"""The finished version of a growing file stays held after its eviction, although the disk has room for it again (C10, C14, C27).

C14: a file needs its size plus 4 MiB, and an evicted file is pulled again.
Steps: the base has a disk of 60 MB, and the first 20 MB of a growing text file. Another program takes 11 MB. The file ends at 50 MB,
and its delta reaches the base, which has no room to expand it. A file of 6 MB evicts the delta. The 11 MB and the 6 MB are then
removed, and a relay makes 5 daily round trips. CONTROL=1 leaves out the file of 6 MB. The case needs root for a tmpfs.
Expected: the base pulls the delta again, and assembles it in place.
Got: the base declines it at every contact, and reports outdated free space. After 7 days it abandons the basis, whose copy fills the disk.
Cause: expansionBytes keeps the need of the failed attempt, which was a second copy of the whole content. checkExpansionHold waits
for that much beside the pinned basis, although mustAssembleInPlace would now need room only for the literals.
"""

from growth_harness import *

IS_CONTROL = os.environ.get("CONTROL") == "1"
PATH = "data/recording"
tmpfs("disk", 60 * MB)
base = Node("base", "base", dir="disk/base", clock=True)
station, relay = Node("station", "station", clock=True, config=format_watch()), Node("relay", "relay", clock=True)
trips(1, [relay], [base, station])
grow_files(station, [PATH], 20 * MB)
send_increments(relay, station, 1)
require_condition(lambda: trips(1, [relay], [base, station]) or not station.files("--state", "partial"), "no ack of the increment")
make("disk/other", 11 * MB)
with open(PATH, "ab") as file:
    file.write(os.urandom(30 * MB).translate(bytes(range(64, 96)) * 8))
wait_for_scan(station, [PATH])
wait_for_acceptance(station, [PATH])
require_condition(lambda: trips(1, [relay], [station, base]) or "delivery_blocked" in base.warnings(), "the expansion did not fail")
if not IS_CONTROL:
    station.send(make("event", 6 * MB))
    trips(2, [relay], [station, base])
    for path in base.out():
        os.remove(f"disk/base/delivered/{path}")
os.remove("disk/other")
for _ in range(5):
    trips(1, [relay], [station, base], gap=DAY / 2)
    if "station/event" in base.out():
        os.remove("disk/base/delivered/station/event")
    if wait_until(lambda: f"station/{PATH}" in base.out(), 2):
        break
verdict(f"station/{PATH}" in base.out(), f"delivered: {base.out()}; {shutil.disk_usage('disk').free} bytes free; warnings: {base.status()['warnings']}")
