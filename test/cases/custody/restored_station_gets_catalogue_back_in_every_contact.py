#!/usr/bin/env python3
"""Short contacts must move files or raise `contacts_too_short` (C12, B6).

Steps: a station is restored from a copy and finishes its recovery. It then accepts 1,500 files, and the truck gets their catalogue.
The station restarts before each of five contacts of 144 kB in each direction, which is 2 minutes at 9.6 kbit/s.
Got: no file moves, and no node warns `contacts_too_short`.
Cause: Ledger.listForgottenCatalogue returns the former catalogue at every contact with a station that was ever restored.
Contact.queueCatalogues does not pace the peer's own catalogue, so it precedes the capacity message that invites offers.
Control: the station was never restored.
"""

import os
import shutil

from custody_harness import IS_CONTROL, MB, Node, check_setup, report_verdict, run_contact, wait_until, write_random_file

FILE_COUNT = 1500


def count_listed_files() -> int:
    run_contact(truck, station)
    run_contact(truck, base)
    return len(base.list_files())


base, station = Node("base", "base"), Node("ridge", "station")
truck = Node("truck", "relay", config='quota = "1MB"')
run_contact(truck, base)
run_contact(truck, station)
if not IS_CONTROL:
    station.stop_daemon()
    os.rename("ridge", "backup")
    shutil.copytree("backup", "ridge")
    station.run_command("recover")
    station.start_daemon()
    run_contact(truck, station)
    station.run_command("recover")
for _ in range(FILE_COUNT):
    write_random_file(f"camera/{os.urandom(120).hex()}.jpg", 3000)
station.run_command("send", "camera")
check_setup(wait_until(lambda: count_listed_files() == FILE_COUNT), "the catalogue does not reach the base")
counts = [len(base.list_delivered_paths())]
for _ in range(5):
    station.restart_daemon()
    run_contact(truck, station, cut_after_bytes=144_000, bytes_per_second=MB)
    run_contact(truck, base)
    counts.append(len(base.list_delivered_paths()))
warnings = [code for node in (station, truck, base) for code in node.list_warnings()]
report_verdict(counts[-1] > counts[0] or "contacts_too_short" in warnings, f"delivered files after each round trip: {counts}; warnings: {warnings}")
