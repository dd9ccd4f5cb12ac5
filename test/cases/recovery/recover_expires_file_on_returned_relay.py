#!/usr/bin/env python3
"""`recover` expires a file although the relay that has all of it is in service and has never answered. Harness: recovery.

Steps: only `holder` has a file when its station loses the disk. `holder` is late, and is marked lost. After two rounds `recover`
offers the step `expire`. The operator hears that `holder` is on its way, marks it active, and repeats `recover --approve expire`.
Expected: `recover` waits for `holder`, as docs/runbook.md says of every relay that is not marked lost, and the file is delivered.
Got: it keeps the earlier result, says that "the relays in service have too few" pieces, and expires the file.
CONTROL=1 never marks `holder` lost.
"""
import os
import shutil
import sys

sys.argv[1:] = [os.environ["COURIER"]]
from link_harness import MB, Node, make, meet, trips, verdict  # noqa: E402

base, station = Node("base", "base"), Node("station", "station")
holder, messenger = Node("holder", "relay"), Node("messenger", "relay", quota=MB)
trips(1, [holder, messenger], [station, base, station])
station.send(make("trace", 8 * MB))
meet(messenger, station)
meet(holder, station)
station.stop()
shutil.rmtree("station/store")
station.cli("recover", "--approve", "new-store")
station.start()
meet(messenger, station)
if os.environ.get("CONTROL") != "1":
    station.cli("relay", "mark", "holder", "lost")
for _ in range(3):
    station.cli("recover", check=False)
    trips(1, [messenger], [station, base, station])
station.cli("relay", "mark", "holder", "active")
print(station.cli("recover", "--approve", "expire", check=False).stdout)
trips(2, [holder], [station, base])
verdict(base.out() == ["station/trace"], f"delivered: {base.out()}")
