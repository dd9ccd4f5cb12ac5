"""Disk faults and releases for the cases of this directory, on top of custody/custody_harness.py."""

import fcntl
import os
import struct
import subprocess
import sys
from pathlib import Path

sys.path += [str(Path(entry, "custody")) for entry in sys.path]

import custody_harness
from custody_harness import MOUNT_POINTS, WORK_DIRECTORY, Node, check_setup

PAGE_BYTES = 4096
SEGMENT_BYTES = (960 + 60 + 1) * PAGE_BYTES
LOOP_SET_STATUS64, LOOP_GET_STATUS64, LOOP_INFO_BYTES, SIZE_LIMIT_OFFSET = 0x4C04, 0x4C05, 232, 32


def run_program(*arguments: str) -> str:
    return subprocess.run(arguments, check=True, capture_output=True, text=True).stdout.strip()


class LoopDisk:
    """An ext4 file system without a journal, mounted at mount_point. It needs root."""

    def __init__(self, mount_point: str, size_bytes: int = 400 << 20) -> None:
        self.mount_point = mount_point
        with open(f"{mount_point}.image", "wb") as image:
            image.truncate(size_bytes)
        run_program("mkfs.ext4", "-q", "-b", "4096", "-O", "^has_journal", f"{mount_point}.image")
        os.mkdir(mount_point)
        run_program("mount", "-o", "loop,noatime", f"{mount_point}.image", mount_point)
        MOUNT_POINTS.append(WORK_DIRECTORY / mount_point)
        self.device_path = run_program("findmnt", "-no", "SOURCE", "--mountpoint", str(WORK_DIRECTORY / mount_point))
        check_setup(self.device_path.startswith("/dev/loop"), f"unexpected device {self.device_path}")

    def begin_outage(self) -> None:
        """Makes every read and write of the device fail with EIO."""
        run_program("sync", "-f", self.mount_point)
        self.set_size_limit(512)

    def end_outage(self) -> None:
        self.set_size_limit(0)

    def set_size_limit(self, limit_bytes: int) -> None:
        with open(self.device_path, "rb+", buffering=0) as device:
            info = bytearray(LOOP_INFO_BYTES)
            fcntl.ioctl(device, LOOP_GET_STATUS64, info)
            struct.pack_into("=Q", info, SIZE_LIMIT_OFFSET, limit_bytes)
            fcntl.ioctl(device, LOOP_SET_STATUS64, info)


def start_release(node: Node, binary: str) -> None:
    current_binary, custody_harness.BINARY = custody_harness.BINARY, binary
    try:
        node.start_daemon()
    finally:
        custody_harness.BINARY = current_binary


def list_spool_paths(station: Node) -> list[Path]:
    return sorted(Path(station.directory, "store/station/spool").glob("*.spool"))


def overwrite_range(path: Path, offset: int, data: bytes) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)
