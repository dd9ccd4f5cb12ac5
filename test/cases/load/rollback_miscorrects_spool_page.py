"""After a rollback of the station to 0.3.0, one bad sector is "repaired" into wrong bytes with a valid checksum (C33, C34, C10).

Steps: this release accepts a 6 MB file, whose spool file has the new layout of the last segment. The station is rolled back
to 0.3.0 (COURIER_0_3_0). One sector of the last segment is damaged, and the station verifies its spool. It is then upgraded
again, the source is sent again, and a relay makes four round trips.
Expected: the page is restored from parity, or the file is source-lost and the second `send` restores it.
Got: 0.3.0 computes the wrong parity column, writes the result and its checksum, and logs a repair. No release can detect
the damage afterwards. The file stays `accepted`, `send` calls it a duplicate, and it is never delivered.
CONTROL=1: no rollback; the damage is the same.
"""

import os
from pathlib import Path

from load_harness import PAGE_BYTES, SEGMENT_BYTES, list_spool_paths, overwrite_range, start_release
from custody_harness import BINARY, IS_CONTROL, MB, Node, check_setup, report_verdict, run_contact, wait_until, write_random_file

station, truck, base = Node("station", "station"), Node("truck", "relay"), Node("base", "base")
station.run_command("send", write_random_file("trace.bin", 6 * MB))
station.stop_daemon()
(spool_path,) = list_spool_paths(station)
overwrite_range(spool_path, SEGMENT_BYTES + 10 * PAGE_BYTES, bytes(512))
start_release(station, BINARY if IS_CONTROL else os.environ["COURIER_0_3_0"])
check_setup(wait_until(lambda: "rebuilt damaged" in station.read_log() or "stored copy is lost" in station.read_log(), 40), "no scrub")
station.restart_daemon()

for _ in range(4):
    send_output = station.run_command("send", "--json", "trace.bin").stdout
    run_contact(truck, station, 10)
    run_contact(truck, base, 10)
    if base.list_delivered_paths():
        break
destination = Path("base/delivered/station/trace.bin")
states = [(file["state"], file.get("reason_code")) for file in station.list_files()]
report_verdict(destination.exists() and destination.read_bytes() == Path("trace.bin").read_bytes(),
               f"delivered: {base.list_delivered_paths()}; station: {states}; send is a duplicate: {'duplicate' in send_output}; base warnings: {base.list_warnings()}")
