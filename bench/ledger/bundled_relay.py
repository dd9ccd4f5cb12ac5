#!/usr/bin/env python3
"""usage: bundled_relay.py BINARY FILE_COUNT [HOLDER_COUNT=60]

Measures a relay that carries FILE_COUNT files of 128 bytes in bundles, and knows HOLDER_COUNT other holders of them.
The last line is the relay's peak RSS in MiB.
"""

import signal
import sys

from ledger_harness import Node, measure_contact, measure_seconds, print_figures, run_preload

FILE_BYTES = 128
file_count, holder_count = int(sys.argv[2]), int((sys.argv[3:] or [60])[0])
base, station, relay = Node("base", "base"), Node("station", "station"), Node("relay", "relay")
station.start_daemon()
print_figures("accept", files_per_s=file_count / station.send_files(file_count, FILE_BYTES), peak_mib=station.read_peak_mib())
relay.start_daemon()
measure_contact("fill", station, relay, 3000)
station.stop_daemon(signal.SIGTERM)
run_preload("holders", station, "-relays", holder_count)
station.start_daemon()
for label in ("holdings", "repeated"):
    measure_contact(label, station, relay, 10)
station.destroy_node()
print_figures("status", seconds=measure_seconds(lambda: relay.run_command("status")), pending_files=relay.get_local_status()["pending_files"])
base.start_daemon()
measure_contact("to-base", relay, base, 10)
print(relay.read_peak_mib())
