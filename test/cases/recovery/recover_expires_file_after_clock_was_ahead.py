#!/usr/bin/env python3
"""A lost station's clock was ahead, so the relays' old reports look newer than the loss.

Steps: the station's clock is an hour ahead, and the relays adopt it. `holder` takes a whole file after its last report has
left on `messenger`. The station gets a new store and the right time. `messenger` calls, and the operator runs
`recover --approve expire`.

Expected: the file is delivered (O6, C19).
Got: `recover` takes the old report of `holder` for a new one and expires the file.
CONTROL=1: the clock is right.
"""
import os
import shutil
import sys

sys.argv[1:] = [os.environ["COURIER"]]
from link_harness import HOUR, MB, Node, advance, make, meet, trips, verdict  # noqa: E402

base, station = Node("base", "base", clock=True), Node("station", "station", clock=True)
holder, messenger = Node("holder", "relay", clock=True), Node("messenger", "relay", quota=MB, clock=True)
error_seconds = 0 if os.environ.get("CONTROL") == "1" else HOUR
station.step(error_seconds)
trips(2, [holder, messenger], [station])
station.send(make("trace", 8 * MB))
meet(messenger, station)
meet(holder, station)

station.stop()
shutil.rmtree("station/store")
station.step(-error_seconds)
advance(60)
station.cli("recover", "--approve", "new-store")
station.start()
for _ in range(3):
    trips(1, [messenger], [station, base, station], gap=60)
    print(station.cli("recover", "--approve", "expire", check=False).stdout)
trips(2, [holder], [station, base])
verdict(base.out() == ["station/trace"], f"delivered: {base.out()}")
