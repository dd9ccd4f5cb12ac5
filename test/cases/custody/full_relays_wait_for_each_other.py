#!/usr/bin/env python3
"""Every accepted file is eventually delivered while contacts keep happening (B6, C13).

Steps: two stations each send 8 MB over relays of 10 MB. One feeder passes half of the older file to the carrier and is lost. The other
feeder has taken the newer file. The nodes then meet every second day, and the stations are switched off in between.
Expected: both files arrive once, and both stations list them as delivered.
Got: neither file fits beside the other, so nothing moves.
Control: the lost feeder passes on the whole file.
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
    station.send(make(station.name + ".bin", 8 * MB))
    meet(relay, station)
    advance(HOUR)
meet(lost_feeder, carrier, cut=None if os.environ.get("CONTROL") == "1" else 4.2 * MB)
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
