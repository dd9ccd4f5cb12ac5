#!/usr/bin/env python3
"""A full station refuses a camera's IMG_0001, and the base hears of that. The station's disk is lost with that file.
Three days later the camera, whose counter has restarted, writes another and larger IMG_0001. Uses the harness of test/cases/answers.

Expected (K37): the day of the lost image is not complete.
Got: the base takes the later image for the refused one, and calls that day complete.
CONTROL=1: the later image is smaller.
"""

from answers_harness import *

base = Node("base", "base", clock=True)
station = Node("volcano", "station", quota=100_000, clock=True, config=format_watch("data", 'settle_time = "2s"'))
relay = Node("truck", "relay", clock=True)
advance_to_next_noon()
station.send(write_file("first.bin", 1000))
date = advance_to_next_noon()
write_file("data/IMG_0001", 200_000)
require_condition(lambda: station.files("--state", "refused"), "the file is not refused")
advance_to_next_noon()
advance_to_next_noon()


def fetch_day() -> dict:
    advance_clocks(70)
    trips(1, [relay], [station, base])
    return list_days(base)[date]


require_condition(lambda: "refused" in fetch_day()["reason"], "the base does not know the refusal")
fetch_day()
station.stop()
shutil.rmtree("volcano/store")
os.remove("data/IMG_0001")
station.cli("recover", "--approve", "new-store")
station.start("--quota", MB)
advance_to_next_noon()
write_file("data/IMG_0001", 190_000 if IS_CONTROL else 210_000)
require_condition(lambda: fetch_day() and "volcano/data/IMG_0001" in base.out(), "the later image is not delivered", 90)
advance_to_next_noon()
days = [fetch_day() for _ in range(3)]
verdict(all(day["state"] != "complete" for day in days), f"base: {describe_day(days[-1])}")
