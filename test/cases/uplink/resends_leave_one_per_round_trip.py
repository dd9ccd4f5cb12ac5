#!/usr/bin/env python3
"""Once an instrument has used half of `min_free_space`, the station resends one or two requested files per round trip.

Promise (O11, C3): `recover` fetches every unarchived version, and says that a round trip brings them. `min_free_space` is for instruments.
Steps: a station keeps copies of 150 files of 50 kB. The base loses its output disk, and the operator runs `recover`. When the first
resend is stored, an instrument writes a file that leaves 4 MB of the reserve of 20 MB.
Got: each further round trip brings about two of the 150 files.
Cause: resendInPlace needs only an index record, but is refused while any resend is pending and the disk is below half of its reserve,
whoever has used that space. Requested copies are never dropped, so nothing else frees it.
CONTROL=1 leaves 12 MB. It needs root for a tmpfs.
"""

import os
import shutil
import signal
import threading
import time

from uplink_harness import (
    IS_CONTROL, MB, Node, link_harness, recover_base, replace_output_disk, report_verdict, require_condition, send_file,
    start_base_with_disk, visit_nodes,
)

FILE_COUNT = 150
link_harness.tmpfs("station-disk", 40 * MB)
base = start_base_with_disk(f"""delivery_hook = ["sh", "-c", 'cp "$COURIER_DESTINATION" {os.path.abspath("archive")}/']\n""")
station, relay = Node("station", "station", dir="station-disk/node", config='min_free_space = "20MB"'), Node("relay", "relay")
visit_nodes(relay, base, station)
for index in range(FILE_COUNT):
    send_file(station, f"trace-{index}", os.urandom(50_000))
visit_nodes(relay, station, base, station)
shutil.rmtree("source")
require_condition(lambda: station.status().get("unarchived_files") == FILE_COUNT, "second copies")


def count_resends() -> int:
    return station.log().count("accepted a requested file again")


def write_instrument_file() -> None:
    """The pause stands for the time that the resends of a real backlog take."""
    while not count_resends():
        time.sleep(0.002)
    station.p.send_signal(signal.SIGSTOP)
    link_harness.make("station-disk/recording", shutil.disk_usage("station-disk").free - (12 if IS_CONTROL else 4) * MB)
    station.p.send_signal(signal.SIGCONT)


replace_output_disk(base)
os.mkdir("archive")
threading.Thread(target=write_instrument_file, daemon=True).start()
delivered_counts: list[int] = []
while len(delivered_counts) < 5 and FILE_COUNT not in delivered_counts:
    recover_base(station, relay, base, 1)
    delivered_counts.append(len(base.out("disk/output")))
report_verdict(FILE_COUNT in delivered_counts, f"files at the base after each round trip: {delivered_counts} of {FILE_COUNT}; warnings: {station.warnings()}")
