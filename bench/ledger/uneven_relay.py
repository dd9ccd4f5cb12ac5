#!/usr/bin/env python3
"""usage: uneven_relay.py BINARY FILE_COUNT [alone]

Measures a relay of a fleet of 500 stations and 2,000 relays under uneven load. The stations' backlogs and the gaps in their acks follow
Zipf's law, the sizes of the relay's FILE_COUNT files a Pareto distribution, and each of 60 other holders has another random part of
them. With "alone" the files are not bundled. The last line is the relay's peak RSS in MiB.
"""

import os
import random
import shutil
import signal
import sys

from ledger_harness import WORK_DIRECTORY, Node, measure_contact, print_figures, run_preload, write_files

BATCH_COUNT, MIN_FILE_BYTES, MAX_FILE_BYTES = 50_000, 64, 4 << 20
file_count, is_unbundled = int(sys.argv[2]), sys.argv[3:] == ["alone"]
base, station, relay, other_relay = Node("base", "base"), Node("station", "station"), Node("relay", "relay"), Node("other-relay", "relay")
for node in (station, base) if is_unbundled else ():
    run_preload("old-base", node, "-base", base.directory)
run_preload("fleet", base, "-stations", 500, "-relays", 4, "-files", 1024, "-uneven")

station.start_daemon()
sizes = random.Random(1)
for first in range(0, file_count, BATCH_COUNT):
    source = WORK_DIRECTORY / f"batch-{first}"
    write_files(source, min(BATCH_COUNT, file_count - first), MIN_FILE_BYTES,
                generate_content=lambda min_bytes: os.urandom(min(int(min_bytes * sizes.paretovariate(1.2)), MAX_FILE_BYTES)))
    station.run_command("send", source)
    shutil.rmtree(source)

for node in (base, relay, other_relay):
    node.start_daemon()
for label in ("base", "base-repeated"):
    measure_contact(label, base, relay, 0, 120)
for label in ("other-relay", "other-relay-repeated"):
    measure_contact(label, relay, other_relay, 0, 120)
other_relay.destroy_node()
measure_contact("fill", station, relay, 3000)
station.stop_daemon(signal.SIGTERM)
run_preload("holders", station, "-relays", 60, "-uneven")
station.start_daemon()
for label in ("holdings", "holdings-repeated"):
    measure_contact(label, station, relay, 10)
station.destroy_node()
unloaded = measure_contact("unload", relay, base, 3000)
print_figures("unload-rate", files_per_s=unloaded["delivered"] / unloaded["seconds"], relay_cpu_us=1e6 * unloaded["sender_cpu_s"] / unloaded["delivered"])
measure_contact("unload-repeated", relay, base, 0, 120)
print(relay.read_peak_mib())
