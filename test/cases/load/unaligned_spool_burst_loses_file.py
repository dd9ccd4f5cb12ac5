"""240 KiB of consecutive bad 512-byte sectors lose a large file unless they start at a multiple of 4 KiB (C33).

Steps: send a 6 MB file and delete its source. Overwrite 480 sectors of its spool file, from one sector after a page boundary.
Expected: the station "restores up to 240 KiB of consecutive bad sectors in a large file".
Got: the burst touches 61 pages, and parity has 60 columns. The file is `source-lost`.
CONTROL=1: the burst starts at the page boundary.
"""

import os

from load_harness import PAGE_BYTES, list_spool_paths, overwrite_range
from custody_harness import IS_CONTROL, MB, Node, report_verdict, run_contact, write_random_file

station, truck, base = Node("station", "station"), Node("truck", "relay"), Node("base", "base")
station.run_command("send", write_random_file("trace.bin", 6 * MB))
os.remove("trace.bin")
station.stop_daemon()
overwrite_range(list_spool_paths(station)[0], 100 * PAGE_BYTES + (0 if IS_CONTROL else 512), bytes(240 << 10))
station.start_daemon()
for peer in 2 * (station, base):
    run_contact(truck, peer)
report_verdict(bool(base.list_delivered_paths()), f"delivered: {base.list_delivered_paths()}; station: {[file['state'] for file in station.list_files()]}")
