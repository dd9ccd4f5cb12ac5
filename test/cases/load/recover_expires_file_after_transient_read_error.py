"""`recover` at a station calls an intact file lost after a short disk outage, and its step `expire` deletes it (O6, C34). It needs root.

Steps: the station accepts a file, whose source is then deleted. Its disk returns EIO for about a second during a contact, and
then works again. The operator sees `source-lost`, and runs `recover --approve expire`, as the runbook says.
Expected: `recover` offers to expire only files that are lost. This one is intact, and is retried within a minute.
Got: `recover` says that the file cannot be recovered, and expires it. The station deletes the only copy.
CONTROL=1: the disk has no outage.
"""

import os

from load_harness import LoopDisk, list_spool_paths
from custody_harness import IS_CONTROL, MB, Node, report_verdict, run_contact, write_random_file

disk = LoopDisk("disk")
station = Node("station", "station", directory="disk/station")
truck, base = Node("truck", "relay"), Node("base", "base")
for peer in (station, base):
    run_contact(truck, peer)
station.run_command("send", write_random_file("trace.bin", 8 * MB))
os.remove("trace.bin")
if not IS_CONTROL:
    disk.begin_outage()
    run_contact(truck, station, 2)
    disk.end_outage()
run_contact(truck, station, 10)
print([(file["state"], file.get("reason")) for file in station.list_files()])
result = station.run_command("recover", "--approve", "expire", check=False)
print(result.stdout + result.stderr)
station.restart_daemon()
for peer in (station, base):
    run_contact(truck, peer)
states = [file["state"] for file in station.list_files()]
report_verdict(bool(base.list_delivered_paths()), f"delivered: {base.list_delivered_paths()}; station: {states}, {len(list_spool_paths(station))} spool files")
