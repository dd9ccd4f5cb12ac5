#!/usr/bin/env python3
"""A complete day becomes incomplete for good when a once refused file is appended to. Uses the harness of test/cases/answers.

Promise (docs/base.md): a day is complete if nothing is missing and every station has reported.
Steps: a full station refuses a watched log. The operator changes the watch's prefix and restarts the station. Acks free the
space, the log is delivered under the new prefix, and its day is complete. Two days later a line is appended, and delivered too.
Got: both ends call the first day incomplete ("refused and then lost"), also after a restart, although the base has every byte.
The same follows if the log grows before its acceptance.
Cause: station.Service.hasAcceptedRefusal compares the refusal of a removed prefix only with the size and time of the newest
version, at every report, and does not record that it has matched.
CONTROL=1: the prefix stays the same.
"""

from answers_harness import *

PREFIX: str = "data" if IS_CONTROL else "seismic"
base = Node("base", "base", clock=True)
station = Node("volcano", "station", quota=MB, clock=True, config=format_watch("data", 'settle_time = "1s"'))


def deliver_log() -> None:
    destination = f"base/delivered/volcano/{PREFIX}/events.log"
    require_condition(lambda: meet(station, base) and os.path.exists(destination) and filecmp.cmp(destination, "data/events.log", False),
                      "the delivery of the log")
    meet(station, base)


def is_day_complete() -> bool:
    meet(station, base)
    return list_days(base)[date]["state"] == list_days(station)[date]["state"] == "complete"


date: str = advance_to_next_noon()
station.send(write_file("first.bin", 900_000))
write_file("data/events.log", 200_000)
require_condition(lambda: station.files("--state", "refused"), "the refusal")
station.stop()
with open("volcano/courier.toml", "a") as settings:
    settings.write(f'prefix = "{PREFIX}"\n')
station.start()
deliver_log()
advance_to_next_noon()
advance_to_next_noon()
require_condition(is_day_complete, "the day is complete before the append")

write_file("data/events.log", 100, "ab")
deliver_log()
station.stop()
station.start()
advance_to_next_noon()
verdict(wait_until(is_day_complete, 8), f"base: {describe_day(list_days(base)[date])}; station: {describe_day(list_days(station)[date])}")
