#!/usr/bin/env python3
"""A day is `complete` although the station saw a file grow for hours on that day, and saw it deleted before its acceptance.

Promise (K37; docs/base.md#find-a-file): a day is `complete` only if nothing is missing.
Steps, without a fault: a watched log grows for 6 hours without a contact, and a rotation deletes it. ROTATION=truncate truncates it.
Got: the base calls the day complete. A deletion raises no warning, and a truncation only `watch_missed`.
CONTROL=1 keeps the log, which is then delivered.
"""

import os
import signal
import time

from answers_harness import *

base = Node("base", "base", clock=True)
station = Node("station", "station", clock=True, config=format_watch("data", 'settle_time = "2s"'))
date = advance_to_next_noon()
station.send(write_file("empty", 0))


def list_sizes() -> list[int]:
    return [file["size_bytes"] for file in station.files("--state", "changing")]


for index in range(4):
    if index > 0:  # No scan may find the file unchanged after the clock has advanced.
        station.p.send_signal(signal.SIGSTOP)
        advance_clocks(2 * HOUR)
    write_file("data/log", 100_000, "ab")
    station.p.send_signal(signal.SIGCONT)
    while list_sizes() != [os.path.getsize("data/log")]:
        time.sleep(0.1)
if len(station.files()) != 2:
    raise RuntimeError("setup failed: the log has settled")
if not IS_CONTROL:
    os.truncate("data/log", 0) if os.environ.get("ROTATION") == "truncate" else os.remove("data/log")
require_condition(lambda: not list_sizes(), "scan")
warnings = station.warnings()
advance_to_next_noon()
require_condition(lambda: meet(station, base) and list_days(base, "--since", date).get(date, {}).get("state", "unknown") != "unknown", "report")
day = list_days(base, "--since", date)[date]
delivered_bytes = sum(file["size_bytes"] for file in base.files("--state", "delivered"))
verdict(day["state"] != "complete" or delivered_bytes == 400_000, f"{describe_day(day)}; {delivered_bytes} of 400000 bytes delivered; warnings: {warnings}")
