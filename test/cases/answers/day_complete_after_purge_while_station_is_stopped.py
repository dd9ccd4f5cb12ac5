#!/usr/bin/env python3
"""A full station refuses two watched files, and the base lists their day as incomplete. The instrument purges them while
the station's daemon is stopped. Uses the harness of test/cases/answers.

Expected (K37, docs/base.md: "refused (even if it is gone since)"): the day stays incomplete.
Got: both ends say "complete (no file was accepted)" for good, without a warning.
CONTROL=1: the purge happens before the restart.
"""

from answers_harness import *

base, relay = Node("base", "base", clock=True), Node("truck", "relay", clock=True)
station = Node("volcano", "station", quota=MB, clock=True, config=format_watch("data", 'settle_time = "2s"'))
advance_to_next_noon()
station.send(write_file("first.bin", 900_000))
date = advance_to_next_noon()
for index in range(2):
    write_file(f"data/old/{index}.bin", 200_000)
require_condition(lambda: len(station.files("--state", "refused")) == 2, "the files are not refused")
advance_to_next_noon()
advance_to_next_noon()
wait_until(lambda: False, 3)
trips(1, [relay], [station, base])
require_condition(lambda: list_days(base)[date]["state"] == "incomplete", "the base does not know the refusals", 5)

if not IS_CONTROL:
    station.stop()
shutil.rmtree("data/old")
if IS_CONTROL:
    require_condition(lambda: "watch_missed" in station.warnings(), "no scan")
    advance_clocks(70)
    wait_until(lambda: False, 3)
    station.stop()
station.start()
advance_clocks(70)
wait_until(lambda: False, 3)
trips(2, [relay], [station, base])
day = list_days(base)[date]
verdict(day["state"] != "complete", f"base: {describe_day(day)}; station: {describe_day(list_days(station)[date])}, warnings {station.warnings()}")
