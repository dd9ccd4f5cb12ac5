#!/usr/bin/env python3
"""A full station refuses two watched files, and the base hears of that. The station gets a new, larger store, and delivers both.
Uses the harness of test/cases/answers.

Expected (K31, K37): the day is complete, or at least the base does not call its delivered files "not accepted".
Got, in about half of the runs: the day stays "incomplete (2 files of volcano not accepted)".
CONTROL=1: the quota is raised, and the store is kept.
"""

from answers_harness import *

base = Node("base", "base", clock=True)
station = Node("volcano", "station", quota=MB, clock=True, config=format_watch("data", 'settle_time = "2s"'))
relay = Node("truck", "relay", clock=True)
advance_to_next_noon()
station.send(write_file("first.bin", 900_000))
date = advance_to_next_noon()
for index in range(2):
    write_file(f"data/{index}.bin", 200_000)
require_condition(lambda: len(station.files("--state", "refused")) == 2, "the files are not refused")
advance_to_next_noon()
advance_to_next_noon()


def fetch_day() -> dict:
    advance_clocks(70)
    trips(1, [relay], [station, base])
    return list_days(base)[date]


require_condition(lambda: fetch_day()["state"] == "incomplete", "the base does not know the refusals")
fetch_day()
station.stop()
if not IS_CONTROL:
    shutil.rmtree("volcano/store")
    station.cli("recover", "--approve", "new-store")
station.start("--quota", 100 * MB)
require_condition(lambda: fetch_day() and sum("data/" in path for path in base.out()) == 2, "the files are not delivered", 90)
advance_to_next_noon()
is_correct = wait_until(lambda: "not accepted" not in fetch_day()["reason"], 20)
verdict(is_correct, f"base: {describe_day(fetch_day())}; delivered: {base.out()}")
