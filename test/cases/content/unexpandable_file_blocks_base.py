#!/usr/bin/env python3
"""A compressed file that the base has no room to expand keeps its staged payload, and blocks files that would fit.

Promise (C14, docs/base.md#choose-the-output-disk): a full base evicts files that it cannot deliver yet, and a file needs its size
plus 4 MiB. Only a file that the base cannot hold waits (P3).
Steps: the base has an empty disk of 30 MB. A text file of 40 MB, which compresses to 20 MB, reaches it. The station then sends an
urgent file of 10 MB, and a relay makes 10 daily round trips.
Got: the urgent file never arrives.
Cause: a file that fails with errNoExpansionSpace is postponed, not held. Admission evicts only held and incomplete files
(Scheduler.isEvictable, Store.isEvictable), and Store.chooseVictims runs only for a file that is already staged.
CONTROL=1 makes the file of 40 MB incompressible, so that the base refuses it. It needs root for a tmpfs.
"""

from growth_harness import *

IS_CONTROL = os.environ.get("CONTROL") == "1"
tmpfs("disk", 30 * MB)
base = Node("base", "base", dir="disk/base", clock=True)
station, relay = Node("station", "station", clock=True), Node("relay", "relay", clock=True)
trips(1, [relay], [base, station])
with open("survey.txt", "wb") as file:
    file.write(os.urandom(40 * MB) if IS_CONTROL else os.urandom(20 * MB).hex().encode())
station.send("survey.txt")
trips(1, [relay], [station, base])
station.send("--priority", "urgent", make("event.bin", 10 * MB))
for _ in range(10):
    trips(1, [relay], [station, base], gap=DAY / 2)
    if base.out():
        break
reasons = {file["path"]: file.get("reason_code") for file in base.files()}
verdict("station/event.bin" in base.out(), f"delivered: {base.out()}; reasons: {reasons}; warnings: {base.warnings()}")
