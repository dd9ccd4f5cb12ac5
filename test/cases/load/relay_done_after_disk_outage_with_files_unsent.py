"""After a 3 s outage of its disk, a relay at the base says `done` although it has unsent files (K38, K41). It needs root.

Steps: a relay with five files meets the base. Its disk returns EIO for the first 3 s of the contact, and then works again.
Expected: the relay says `done` only once the base has the files.
Got: it says `transferring, checking the disk` until it has read the pieces again, and then `done`, with nothing delivered.
`wait --until contact-done` exits 0. The files are offered again only after a minute.
CONTROL=1: the disk has no outage.
"""

import os
import time
from pathlib import Path

from load_harness import LoopDisk
from custody_harness import IS_CONTROL, MB, Link, Node, report_verdict, run_contact, wait_until, write_random_file

FILE_COUNT = 5

disk = LoopDisk("disk")
station, base, truck = Node("station", "station"), Node("base", "base"), Node("truck", "relay", directory="disk/truck")
run_contact(truck, base)
station.run_command("send", *[write_random_file(f"trace-{index}.bin", 12 * MB) for index in range(FILE_COUNT)])
run_contact(truck, station)

for pack_path in Path("disk/truck/store/relay/packs").iterdir():
    with pack_path.open("rb") as pack:
        os.posix_fadvise(pack.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
link = Link(truck, base, bytes_per_second=0.2 * MB)
wait_until(lambda: link.total_bytes > 100_000)
if not IS_CONTROL:
    disk.begin_outage()
link.bytes_per_second = None
time.sleep(3)
disk.end_outage()
wait_code = truck.run_command("wait", "--until", "contact-done", "--timeout", "40s", check=False).returncode
brief_status, delivered_count = truck.get_brief_status(), len(base.list_delivered_paths())
print(truck.read_log()[-1500:])
report_verdict(delivered_count == FILE_COUNT or wait_code != 0 and not brief_status.startswith("done"),
               f"wait exited {wait_code}; status: {brief_status!r}; {delivered_count} of {FILE_COUNT} files are delivered")
