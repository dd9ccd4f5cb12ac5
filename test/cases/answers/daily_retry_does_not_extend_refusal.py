#!/usr/bin/env python3
"""After a blackout of over 30 days, a file whose `send` was retried daily keeps its day `incomplete` although it is delivered.

Promise (K31, K37): a refused `send` is listed for 30 days, and a day is `complete` if nothing is missing.
Got: addRefusal does not renew refusedAt for a repeat, so the refusal is dropped one day after the last one and counts as missed.
CONTROL=1 has a blackout of 28 days.
"""

from answers_harness import *

base, station = Node("base", "base", clock=True), Node("station", "station", quota=MB, clock=True)
date = advance_to_next_noon()
station.send(write_file("first", 600_000))
write_file("second", 600_000)
for _ in range(28 if IS_CONTROL else 33):
    if station.send("second", check=False).returncode != 3:
        raise RuntimeError("setup failed: the file was not refused")
    advance_clocks(DAY)
    station.status()
require_condition(lambda: meet(station, base) and station.send("second", check=False).returncode == 0, "acceptance")
require_condition(lambda: meet(station, base) and len(base.out()) == 2, "delivery")
advance_to_next_noon()
is_complete = wait_until(lambda: meet(station, base) and list_days(base, "--since", date)[date]["state"] == "complete", 8)
verdict(is_complete, f"{describe_day(list_days(base, '--since', date)[date])}; delivered: {base.out()}")
