#!/usr/bin/env python3
"""A file that grows beyond half of the base's free space is blocked by its own acked start.

Promise (C10, C14, C27): a file needs its size plus 4 MiB at the base, and a delta cannot stall a version.
Steps: the base has an empty disk of 40 MB. A watched file grows to 16 MB, 22 MB and 26 MB, with round trips in between, and is
then accepted. A relay makes 12 daily round trips.
Got: the file never arrives. The base has nothing but the file's first 16 MB.
Cause: the base reports the second increment as unusable (errNoBasisSpace), so the station starts a new chain. Its payload does not fit
beside the pinned basis, so admission refuses it, and makeRoomForReplacement runs only for a staged version of the old chain. After
7 days the basis is abandoned to versions/, where it takes the same space and `prune` keeps it.
CONTROL=1 has no contact while the file grows. It needs root for a tmpfs.
"""

from growth_harness import *

IS_CONTROL = os.environ.get("CONTROL") == "1"
PATH = "data/recording"
tmpfs("disk", 40 * MB)
base = Node("base", "base", dir="disk/base", clock=True)
station, relay = Node("station", "station", clock=True, config=format_watch()), Node("relay", "relay", clock=True)
trips(1, [relay], [base, station])
for size_bytes in (16 * MB, 6 * MB):
    grow_files(station, [PATH], size_bytes)
    if not IS_CONTROL:
        send_increments(relay, station, 1)
        require_condition(lambda: trips(1, [relay], [base, station]) or all(file["size_bytes"] != size_bytes for file in station.files("--state", "partial")), "no answer of the base")
grow_files(station, [PATH], 4 * MB)
wait_for_acceptance(station, [PATH])
for _ in range(12):
    trips(1, [relay], [station, base], gap=DAY / 2)
    if base.out():
        break
reasons = sorted({file.get("reason_code", "") for file in base.files()})
verdict(bool(base.out()), f"delivered: {base.out()}; {shutil.disk_usage('disk').used} bytes in use; reasons: {reasons}; warnings: {base.warnings()}")
