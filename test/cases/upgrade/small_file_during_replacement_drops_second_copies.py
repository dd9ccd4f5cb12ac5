#!/usr/bin/env python3
"""A small new file drops second copies while the station replaces a payload, although all files fit the quota.

Promise (K28, docs/base.md#second-copy): copies are dropped only to make room for a new file or for `min_free_space`.
Steps: a station with a quota of 20 MB has 8 MB of second copies and a pending file of 9 MB. It moves to a new fleet,
so it stores the pending file again. Files of 100 bytes are sent meanwhile.
Got: the old and the new payload both count towards the quota, and a file of 100 bytes drops most copies.
CONTROL=1 sends the small files only after the delivery.
"""
import os
import threading

from upgrade_harness import IS_CONTROL, Node, create_new_fleet, move_to_new_fleet, report_verdict, require_condition, write_file

base = Node("base", "base", config='delivery_hook = ["false"]').start_daemon()
station, truck = Node("ridge", "station", "--quota", "20MB").start_daemon(), Node("truck", "relay").start_daemon()
for index in range(8):
    station.run_command("send", write_file(f"copy-{index}", os.urandom(1_000_000)))
truck.visit_nodes(station, base, station)
station.run_command("wait", "--until", "delivered", "--timeout", "10s")
station.run_command("send", write_file("pending", os.urandom(9_000_000)))
is_delivered = threading.Event()


def send_small_files() -> None:
    for index in range(200):
        station.run_command("send", write_file(f"small-{index}", os.urandom(100)), check=False)
        if is_delivered.wait(0.01):
            return


create_new_fleet()
move_to_new_fleet(base)
move_to_new_fleet(truck)
sender = threading.Thread(target=send_small_files, daemon=True)
if not IS_CONTROL:
    sender.start()
move_to_new_fleet(station)
require_condition(lambda: (truck.visit_nodes(station, base, timeout_seconds=2), (base.directory / "delivered/ridge/pending").exists())[1], "the delivery", 30)
is_delivered.set()
if IS_CONTROL:
    sender.start()
sender.join()
drops = [line[-100:] for line in station.read_log().splitlines() if "dropped copies" in line]
report_verdict(not drops, f"drops: {drops}")
