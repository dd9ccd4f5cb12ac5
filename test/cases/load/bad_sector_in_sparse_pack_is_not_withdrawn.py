"""A relay takes one bad sector for a disk outage if acks have freed the start of its pack (C35, K38). It needs root.

Steps: a relay on Btrfs carries a 20 MB file and then a 5 MB file. The first is expired, which leaves a hole in the pack. One bit
of the second flips, so that its sector reads with EIO. The relay stays at the base for 45 s, then meets the station and the base.
Expected: the piece is withdrawn after 30 s, the station replaces it, and the file is delivered.
Got: all four offsets that the relay probes are in the hole, so it concludes that the disk reads nothing. The piece stays in its
holdings, the file is not delivered, and the relay keeps saying `transferring ... checking the disk`.
CONTROL=1: there is no first file, so the pack has no hole.
"""

import mmap
import os
from pathlib import Path

from load_harness import run_program
from custody_harness import IS_CONTROL, MB, MOUNT_POINTS, WORK_DIRECTORY, Link, Node, check_setup, report_verdict, run_contact, wait_until, write_random_file

with open("disk.image", "wb") as image:
    image.truncate(300 << 20)
run_program("mkfs.btrfs", "-q", "disk.image")
os.mkdir("disk")
run_program("mount", "-o", "loop", "disk.image", "disk")
MOUNT_POINTS.append(WORK_DIRECTORY / "disk")

station, base = Node("station", "station", config="loss_tolerance = 0"), Node("base", "base")
truck = Node("truck", "relay", directory="disk/truck")
run_contact(truck, base)
for name, size_bytes in (("first.bin", 20 * MB), ("second.bin", 5 * MB)):
    if name == "second.bin" or not IS_CONTROL:
        station.run_command("send", write_random_file(name, size_bytes))
        run_contact(truck, station)
if not IS_CONTROL:
    station.run_command("expire", "first.bin", "--yes")
    run_contact(truck, station)
truck.stop_daemon()

(pack_path,) = Path("disk/truck/store/relay/packs").iterdir()
marker = pack_path.read_bytes()[-2 * MB :][:64]
run_program("umount", "disk")
with open("disk.image", "r+b") as image, mmap.mmap(image.fileno(), 0) as content:
    offset = content.find(marker)
    check_setup(offset >= 0, "the pack's bytes are not in the image")
    content[offset] ^= 1
run_program("mount", "-o", "loop", "disk.image", "disk")
truck.start_daemon()

link = Link(truck, base)
is_withdrawn = wait_until(lambda: "withdrew" in truck.read_log(), int(os.environ.get("TIMEOUT_SECONDS", 45)))
brief_status = truck.get_brief_status()
link.close()
for peer in (station, base):
    run_contact(truck, peer)
report_verdict("station/second.bin" in base.list_delivered_paths(),
               f"withdrawn: {is_withdrawn}; relay at the base: {brief_status!r}; delivered: {base.list_delivered_paths()}")
