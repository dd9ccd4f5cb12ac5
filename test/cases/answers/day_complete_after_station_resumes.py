#!/usr/bin/env python3
"""The station's daemon is paused for two days, like a suspended computer, while an instrument writes to the watched
directory. A relay calls as soon as it resumes, waits for "done", and drives to the base. Uses the harness of test/cases/answers.

Expected (K37, docs/base.md: "has not read every watched path since that day"): the days of the pause are not complete.
Got: the base says "complete (no file was accepted)" until the next trip.
CONTROL=1: the contact happens after the next scan.
"""

from answers_harness import *

base, relay = Node("base", "base", clock=True), Node("truck", "relay", clock=True)
directory = format_watch("data")
station = Node("volcano", "station", clock=True, config=directory)
station.send(write_file("first.bin", 1000))
trips(1, [relay], [station, base])
station.stop()
station.start()  # The next scan is then 10 s away.
time.sleep(1)

station.p.send_signal(signal.SIGSTOP)
date = advance_to_next_noon()
for index in range(20):
    write_file(f"data/{date}/{index}.bin", 10_000)
advance_to_next_noon()
station.p.send_signal(signal.SIGCONT)
if IS_CONTROL:
    require_condition(lambda: station.files("--state", "changing"), "no scan")
    time.sleep(3)
if not meet(relay, station).done or not meet(relay, base).done:
    raise RuntimeError("a contact is not done")

day, delivered_count = list_days(base)[date], sum(date in path for path in base.out())
verdict(day["state"] != "complete" or delivered_count == 20, f"base: {describe_day(day)} with {delivered_count} of 20 files")
