#!/usr/bin/env python3
"""An unrelated file that reuses an inode makes the day of a lost, unfinished file complete. Uses the harness of test/cases/answers.

Promise (docs/base.md): a day is incomplete if a file with data of that day is undelivered or unfinished.
Steps: a logger opens first.csv and writes its column header, which is delivered as an unfinished version. While the station is
stopped, the logger writes the rows. The station starts, lists the file as changing, and the file is purged before it has settled.
The day is incomplete. Two days later the logger writes second.csv with the same header. On ext4 that reuses the inode.
Got: both ends now call the first day complete. The base has only the header of first.csv.
Cause: watch.task.reportRename takes an equal inode and an equal prefix for a rename. unfinishedByInode keeps the inodes of deleted
files without a time limit, and has neither a birth time nor a generation. An empty unfinished version matches every file.
CONTROL=1: second.csv has another header.
"""

from answers_harness import *

HEADER: bytes = b"time,east,north,vertical\n"
create_image("data.image", 16 * MB, "mkfs.ext4", "-q")  # No other process takes the inode here.
mount_image("data.image", "disk")
base = Node("base", "base", clock=True)
station = Node("volcano", "station", clock=True, config=format_watch("disk/data", 'settle_time = "2s"'))


def write_rows(path: str, content: bytes) -> None:
    with open(path, "ab") as file:
        file.write(content)
    os.utime(path, (get_time(), get_time()))


def deliver_file(name: str) -> None:
    require_condition(lambda: meet(station, base) and f"volcano/data/{name}" in base.out(), f"the delivery of {name}")
    meet(station, base)


date: str = advance_to_next_noon()
with open("disk/data/first.csv", "wb"):
    write_rows("disk/data/first.csv", HEADER)
    deliver_file("first.csv")
    station.stop()
    write_rows("disk/data/first.csv", b"1,2,3,4\n" * 1000)
station.start()
deadline: float = time.monotonic() + 30
while not station.files("--state", "changing"):  # The clocks stand still, so the file does not settle.
    assert time.monotonic() < deadline, "first.csv is not listed as changing"
inode: int = os.stat("disk/data/first.csv").st_ino
os.remove("disk/data/first.csv")
advance_to_next_noon()
advance_to_next_noon()
require_condition(lambda: not station.files("--state", "changing"), "the scan after the purge")
meet(station, base)
before: dict = list_days(base)[date]
assert before["state"] == "incomplete", before

write_rows("disk/data/second.csv", (HEADER.upper() if IS_CONTROL else HEADER) + b"5,6,7,8\n" * 10)
assert os.stat("disk/data/second.csv").st_ino == inode, "the inode was not reused"
deliver_file("second.csv")
wait_until(lambda: meet(station, base) and list_days(base)[date]["state"] == "complete", 3)
size_bytes: int = os.path.getsize("base/delivered/volcano/data/first.csv")
day: dict = list_days(base)[date]
verdict(day["state"] != "complete", f"the base has {size_bytes} of {len(HEADER) + 8000} bytes; before: {describe_day(before)}; "
        f"after: {describe_day(day)}; station: {describe_day(list_days(station)[date])}, warnings {station.warnings()}")
