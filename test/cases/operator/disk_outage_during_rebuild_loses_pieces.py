#!/usr/bin/env python3
"""A relay forgets its intact pieces if its disk is unreadable for 30 s while it rebuilds its index. It needs root.

Steps: a relay on a loop device holds `protected` files with loss tolerance 0, and the station is destroyed. The relay starts
without its index. While it searches its packs, their blocks fail with EIO for 38 s, and then work again. The relay restarts
and meets the base.

Expected: the relay keeps its pieces (C19), and it takes 10 minutes of outage to give any up, so every file arrives (C11).
Got: after 30 s the rebuild skips every unreadable byte of a step, without a test that the disk reads anything, and never
returns to it. The pieces there count as free space, and their files are lost.
CONTROL=1: the outage lasts 10 s.
"""
import fcntl
import os
import signal
import struct
import subprocess
import time

from operator_harness import BINARY, IS_CONTROL, WORK_DIRECTORY, Node, generate_content, list_tree, mount_image, report_verdict, require_condition

LOOP_SET_STATUS64, LOOP_GET_STATUS64, LOOP_INFO_BYTES, SIZE_LIMIT_OFFSET = 0x4C04, 0x4C05, 232, 32
FILE_COUNT = 6


def set_size_limit(device_path: str, limit_bytes: int) -> None:
    """Makes all I/O beyond limit_bytes fail with EIO. 0 removes the limit."""
    with open(device_path, "rb+", buffering=0) as device:
        info = bytearray(LOOP_INFO_BYTES)
        fcntl.ioctl(device, LOOP_GET_STATUS64, info)
        struct.pack_into("=Q", info, SIZE_LIMIT_OFFSET, limit_bytes)
        fcntl.ioctl(device, LOOP_SET_STATUS64, info)


def is_rebuilt() -> bool:
    return "rebuilt the relay index" in (WORK_DIRECTORY / "truck.log").read_text()


def start_without_commands() -> None:
    """Returns when the relay has published its API. The commands of Node.start_daemon can take longer than the whole rebuild."""
    api_path, deadline = truck.directory / "api.json", time.monotonic() + 60
    api_path.unlink(missing_ok=True)
    with (WORK_DIRECTORY / "truck.log").open("a") as log:
        flags = ["--no-discovery", "--status-listen", "", "--listen", "127.0.0.1:0"]
        truck.process = subprocess.Popen([BINARY, "run", "-d", truck.directory, *flags], stdout=log, stderr=log)
    while not (api_path.exists() and api_path.stat().st_size):
        require_condition(lambda: time.monotonic() < deadline, "the relay starts", 0)
        time.sleep(0.001)
    with open(api_path, "rb") as file:
        os.fsync(file.fileno())
    time.sleep(0.005)  # The relay truncates the file after writing it, and would exit if that failed.


mount_image(WORK_DIRECTORY / "truck", 300 << 20, "mkfs.ext4", "-q", "-b", "4096", "-O", "^has_journal")
loop_path = subprocess.check_output(["findmnt", "-no", "SOURCE", "--mountpoint", WORK_DIRECTORY / "truck"], text=True).strip()
require_condition(lambda: loop_path.startswith("/dev/loop"), f"{loop_path} is a loop device", 0)
base, station, truck = Node("base", "base"), Node("station", "station", "loss_tolerance = 0\n"), Node("truck", "relay")
truck.visit_nodes(base)
for index in range(FILE_COUNT):
    station.send_file(f"trace-{index}", generate_content(10_000_000))
truck.visit_nodes(station)
require_condition(lambda: [file["state"] for file in station.list_files()] == FILE_COUNT * ["protected"], "the files are protected", 10)
station.stop_daemon(signal.SIGKILL)
for _ in range(30):  # The rebuild can end before the signal. Only the setup repeats; the outage occurs once.
    truck.stop_daemon()
    (truck.directory / "store/relay/index.log").unlink()
    (WORK_DIRECTORY / "truck.log").unlink()
    start_without_commands()
    assert truck.process
    truck.process.send_signal(signal.SIGSTOP)  # Only so that a small store is still being searched when the outage starts.
    if not is_rebuilt():
        break
    truck.process.send_signal(signal.SIGCONT)
require_condition(lambda: not is_rebuilt(), "the rebuild is still running", 0)
subprocess.run(["sync", "-f", truck.directory], check=True)
for pack in (truck.directory / "store/relay/packs").iterdir():
    with open(pack, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # as after a reboot
set_size_limit(loop_path, 512)
truck.process.send_signal(signal.SIGCONT)
time.sleep(10 if IS_CONTROL else 38)
set_size_limit(loop_path, 0)
require_condition(is_rebuilt, "the rebuild ends")
truck.stop_daemon()
truck.start_daemon()
truck.visit_nodes(base, base)
delivered_count = len(list_tree(base.directory / "delivered"))
print((WORK_DIRECTORY / "truck.log").read_text()[-2500:])
report_verdict(delivered_count == FILE_COUNT, f"{delivered_count} of {FILE_COUNT} protected files are delivered; relay warnings: {truck.list_warnings()}")
