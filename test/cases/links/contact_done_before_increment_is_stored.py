#!/usr/bin/env python3
"""A watched file has grown to 200 MB when a USB disk is synced at its station. It is not written during or after the sync.

Expected (K14, K38, O35): the file's new bytes are sent at the start of the contact, before it is done.
Got: `disk sync` prints "received 0 B" and "done". The station stores the increment just afterwards, so that a second
sync gets all of it. A relay that leaves at `done` misses it in the same way.
CONTROL=1: the file has only 200 kB.
"""

from links_harness import *

station = Node("volcano", "station", config=format_watch("data", 'settle_time = "10m"'), clock=True)
disk = enroll_disk("usb")
size_bytes = 200_000 if IS_CONTROL else 200 * MB
for count in range(1, 5):
    write_file("data/day.bin", size_bytes // 4, "ab")
    advance_clocks(30)
    require_condition(lambda: [file["size_bytes"] for file in station.files()] == [count * size_bytes // 4], "the growth was not scanned")

with open("data/day.bin", "rb") as file:
    os.fsync(file.fileno())  # Otherwise its writeback can delay the fsyncs of the contact until the increment is stored.
first_output = station.cli("disk", "sync", disk).stdout
require_condition(lambda: station.files("--state", "partial"), "the contact caused no increment")
second_output = station.cli("disk", "sync", disk).stdout
verdict("received 0 B" in second_output and "received 0 B" not in first_output, f"first sync: {first_output!r}; second sync: {second_output!r}")
