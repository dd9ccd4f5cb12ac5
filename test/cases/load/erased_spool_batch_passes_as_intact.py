"""Zeroed pages of a spool file get valid checksums, so their files stay `accepted` and can never be sent again (C33, C34, C10).

Steps: 300 files of 3 kB are sent at once, and share spool files. The station stops. The largest spool file reads as zeros after
its first 4 KiB. The station starts and verifies its spool. All sources are sent again, and a relay makes two round trips.
Expected: every file of that spool file is `source-lost`, the second `send` restores it, and all are delivered.
Got: an all-zero column agrees with its parity, so the station logs a repair and writes checksums of zeros. The files in those
columns stay `accepted`, `send` calls them duplicates, and they are never delivered. No warning names them.
CONTROL=1: the first 4 KiB are zeros too.
"""

import time
from collections import Counter

from load_harness import PAGE_BYTES, list_spool_paths, overwrite_range
from custody_harness import IS_CONTROL, Node, check_setup, report_verdict, run_contact, wait_until, write_random_file

FILE_COUNT = 300

station, truck, base = Node("station", "station"), Node("truck", "relay"), Node("base", "base")
for index in range(FILE_COUNT):
    write_random_file(f"frames/{index}.bin", 3000)
station.run_command("send", "frames")
station.stop_daemon()
spool_path = max(list_spool_paths(station), key=lambda path: path.stat().st_size)
size_bytes, offset = spool_path.stat().st_size, 0 if IS_CONTROL else PAGE_BYTES
check_setup(size_bytes >= 20 * PAGE_BYTES, f"the largest spool file has only {size_bytes} bytes")
overwrite_range(spool_path, offset, bytes(size_bytes - offset))
station.start_daemon()
wait_until(lambda: "rebuilt damaged" in station.read_log() or "stored copy is lost" in station.read_log(), 30)
time.sleep(4)
run_contact(truck, station, 15)
print(f"{size_bytes} bytes are damaged:", dict(Counter(file["state"] for file in station.list_files())))

for _ in range(2):
    station.run_command("send", "frames")
    run_contact(truck, station, 15)
    run_contact(truck, base, 15)
run_contact(truck, station, 15)
states = Counter((file["state"], file.get("reason_code")) for file in station.list_files())
delivered_count = len(base.list_delivered_paths())
report_verdict(delivered_count == FILE_COUNT, f"{delivered_count} of {FILE_COUNT} files are delivered; station: {dict(states)}, warnings {station.list_warnings()}")
