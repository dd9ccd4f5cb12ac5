"""A short outage of the station's disk makes it delete its intact copies of unarchived files (K28, C34, O11). It needs root.

Steps: three files are delivered to a base whose hook fails, so the station keeps copies. Their sources are deleted. The station
restarts, and its disk returns EIO while it verifies its spool. The disk then works again, with all of its data.
The base loses its delivered files, and `request resend --unarchived` asks for them.
Expected: the read errors are transient, so the copies stay and the files are delivered again.
Got: the station deletes the three spool files, and the files are lost.
CONTROL=1: the disk has no outage.
"""

import os
import shutil
import time

from load_harness import LoopDisk, list_spool_paths
from custody_harness import IS_CONTROL, MB, Node, check_setup, report_verdict, run_contact, wait_until, write_random_file

FILE_COUNT = 3

disk = LoopDisk("disk")
station = Node("station", "station", directory="disk/station")
truck, base = Node("truck", "relay"), Node("base", "base", config='delivery_hook = ["false"]')
for index in range(FILE_COUNT):
    station.run_command("send", write_random_file(f"trace-{index}.bin", 5 * MB))
    os.remove(f"trace-{index}.bin")
for peer in (station, base, station):
    run_contact(truck, peer)
check_setup([file.get("awaits_archive") for file in station.list_files()] == FILE_COUNT * [True], "the files do not await their archival")

station.restart_daemon()
time.sleep(6)
check_setup(len(list_spool_paths(station)) == FILE_COUNT, "the station keeps no copies")
if not IS_CONTROL:
    disk.begin_outage()
    check_setup(wait_until(lambda: "stored copy is lost" in station.read_log(), 30), "the station read nothing during the outage")
    disk.end_outage()
time.sleep(10 if IS_CONTROL else 4)
station.restart_daemon()
spool_count = len(list_spool_paths(station))

shutil.rmtree("base/delivered/station")
base.run_command("request", "resend", "--unarchived")
for _ in range(3):
    run_contact(truck, base)
    run_contact(truck, station)
    time.sleep(1.5)
run_contact(truck, base)
wait_until(lambda: len(base.list_delivered_paths()) == FILE_COUNT)  # A contact is done before the base has assembled its files.
print(base.run_command("request", "list").stdout)
delivered_count = len(base.list_delivered_paths())
report_verdict(delivered_count == FILE_COUNT, f"the station kept {spool_count} of {FILE_COUNT} spool files; {delivered_count} files are delivered again")
