#!/usr/bin/env python3
"""After the loss of a station's disk, one increment that follows a lost version keeps `recover` from expiring any file (O6, O7, C21).

Steps: an open watched log gets an unfinished version, which a drone takes. The log then grows, and a truck without room for that version takes the
increment. Another file never leaves the station. The drone's disk and the station's disk, with the log, are lost. Repeat
`recover --approve expire` after each round trip. CONTROL=1 does not append to the log.
Expected: `recover` reports both files as lost, expires them, and exits 0.
Got: it says for good that both "may still arrive (other nodes have enough pieces of a payload that may replace it)", and exits 1.
Cause: ListRecoverability takes every complete unknown part for a possible replacement of every unknown file, unless the base has
reported it. The base does not report an increment whose predecessor is unsettled (isPreviousExpected), and only `recover` would settle it.
"""

import os
import threading

from fleet_harness import Node, check_setup, finish, wait_until
from history_harness import IS_CONTROL, SOURCES, create_watch_config, run_round_trips, send_file, wipe_store

base, station = Node("base", "base"), Node("ridge", "station", create_watch_config("logs"))
drone, truck = Node("drone", "relay"), Node("truck", "relay", quota="2MB")
for relay in (drone, truck):
    relay.visit_nodes(base, station, base)
log = (SOURCES / "logs/day.log").open("ab", buffering=0)
log.write(os.urandom(3_000_000))
check_setup(wait_until(lambda: any(row["id"] for row in station.list_files())), "the log was not accepted")
is_stopping = threading.Event()


def append_records() -> None:
    while not is_stopping.wait(0.05):
        log.write(os.urandom(100))


def carry_increment() -> bool:
    drone.visit_nodes(station)
    truck.visit_nodes(station)
    return IS_CONTROL or bool(truck.get_status().get("piece_count"))


if not IS_CONTROL:
    threading.Thread(target=append_records, daemon=True).start()
check_setup(wait_until(carry_increment), "the truck has no increment")
send_file(station, "image.raw", os.urandom(3_000_000))
truck.visit_nodes(station)
station.kill()
is_stopping.set()
(SOURCES / "logs/day.log").unlink()
wipe_store(drone)
wipe_store(station)
for _ in range(10):
    drone.visit_nodes(station, base, station)
    run_round_trips(truck, station, base)
    result = station.run_client("recover", "--approve", "expire", check=False)
    if result.returncode == 0:
        break
print(result.stdout.decode())
finish(result.returncode == 0, f"recover exits {result.returncode}; states at the base: {[(row['path'], row['state']) for row in base.list_files()]}")
