#!/usr/bin/env python3
"""Full relays stay deadlocked although a station can replace the unprotected file that is in the way (B6, C13, docs/scheduler.md#nearly-full-disks).

Steps: two stations each send 8 MB with a loss tolerance of 0 over relays of 10 MB. One feeder passes half of the older file to the
carrier and is lost. The other feeder has the newer file, which is therefore protected. The nodes then meet every second day.
Expected: the older file is replaced after 7 days without progress, and both arrive.
Got: neither has arrived after 50 days.
Probable cause: only the newer file is ever selected for replacement, and findStrandedBlockers omits the older one.
Control: a loss tolerance of 2, with which the newer file can be replaced too.
"""

import filecmp
import os
import sys

sys.argv[1:] = [os.environ["COURIER"]]
from link_harness import DAY, HOUR, MB, Node, advance, make, meet, verdict  # noqa: E402

base = Node("base", "base", clock=True)
stations = [Node(name, "station", clock=True) for name in ("ridge", "volcano")]
lost_feeder, feeder, carrier = (Node(name, "relay", quota=10 * MB, clock=True) for name in ("lost", "feeder", "carrier"))
for peer in (base, lost_feeder, feeder):
    meet(carrier, peer)
for relay in (lost_feeder, feeder):
    for station in stations:
        meet(relay, station)
for station, relay in zip(stations, (lost_feeder, feeder)):
    station.send(make(station.name + ".bin", 8 * MB), "--loss-tolerance", 2 if os.environ.get("CONTROL") == "1" else 0)
    meet(relay, station)
    advance(HOUR)
meet(lost_feeder, carrier, cut=4.2 * MB)
lost_feeder.stop()


def list_states() -> list[str]:
    return [file["state"] for station in stations for file in station.files()]


day_count = 12
advance(day_count * DAY)
while day_count < 50 and list_states() != ["delivered"] * 2:
    advance(2 * DAY)
    day_count += 2
    for pair in ((carrier, base), (carrier, feeder), (feeder, stations[0]), (feeder, stations[1]), (feeder, carrier)):
        meet(*pair)
    for station in stations:
        station.stop()
        station.start()
are_intact = all(
    os.path.exists(path := f"base/delivered/{station.name}/{station.name}.bin") and filecmp.cmp(path, station.name + ".bin", shallow=False)
    for station in stations
)
verdict(are_intact and len(base.out()) == 2 and list_states() == ["delivered"] * 2, f"after {day_count} days: {list_states()}, {base.out()}")
