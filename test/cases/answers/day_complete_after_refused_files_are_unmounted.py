#!/usr/bin/env python3
"""A full station refuses two files on a disk that is mounted inside its watch, and the base lists their day as incomplete.
That disk then drops out. Uses the harness of test/cases/answers, and needs root.

Expected (K37): the day is incomplete or unknown, because its files were never accepted.
Got: both ends say "complete (no file was accepted)" for as long as the disk is missing.
CONTROL=1: the disk stays mounted.
"""

from answers_harness import *

create_image("card.image", 20 * MB, "mkfs.ext4", "-q")
mount_image("card.image", "data/card")
base, relay = Node("base", "base", clock=True), Node("truck", "relay", clock=True)
station = Node("volcano", "station", quota=MB, clock=True, config=format_watch("data", 'settle_time = "2s"'))
advance_to_next_noon()
station.send(write_file("first.bin", 900_000))
date = advance_to_next_noon()
for index in range(2):
    write_file(f"data/card/{index}.bin", 200_000)
require_condition(lambda: len(station.files("--state", "refused")) == 2, "the files are not refused")
advance_to_next_noon()
advance_to_next_noon()
wait_until(lambda: False, 3)
trips(1, [relay], [station, base])
require_condition(lambda: list_days(base)[date]["state"] == "incomplete", "the base does not know the refusals", 5)

if not IS_CONTROL:
    unmount_image("data/card")
    require_condition(lambda: station.files("--state", "failed"), "no scan")
advance_clocks(70)
wait_until(lambda: False, 3)
trips(1, [relay], [station, base])
day, delivered_count = list_days(base)[date], sum("card" in path for path in base.out())
verdict(
    day["state"] != "complete" or delivered_count == 2,
    f"base: {describe_day(day)} with {delivered_count} of 2 files; station: {describe_day(list_days(station)[date])}",
)
