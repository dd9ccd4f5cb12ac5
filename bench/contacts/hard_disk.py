"""An ext4 file system on an emulated hard disk: a loop device over a FUSE file that delays and counts requests.

The model serves one request at a time at 100 MB/s. A request that does not start where the last one ended costs 10 ms,
or the time to pass over the gap if that is shorter. A cache flush costs 20 ms. It has no write cache and no reordering.
Requires root, /dev/fuse and loop devices.
"""

import contextlib
import ctypes
import errno
import multiprocessing
import os
import struct
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness import run_command

BYTES_PER_SECOND, SEEK_S, FLUSH_S = 100e6, 0.010, 0.020
DISK_BYTES = 32 << 30
COUNTER_NAMES = ["read_count", "read_bytes", "write_count", "write_bytes", "seek_count", "flush_count", "busy_s"]
FUSE_GETATTR, FUSE_OPEN, FUSE_READ, FUSE_WRITE, FUSE_RELEASE, FUSE_FSYNC, FUSE_FLUSH, FUSE_INIT, FUSE_INTERRUPT = (
    3,
    14,
    15,
    16,
    18,
    20,
    25,
    26,
    36,
)
FUSE_BIG_WRITES, FUSE_MAX_PAGES, FOPEN_DIRECT_IO = 1 << 5, 1 << 22, 1


def serve_requests(fuse_descriptor: int, backing_path: str, counters: Any, is_delayed: Any) -> None:
    backing_descriptor, head_offset, due_time = os.open(backing_path, os.O_RDWR), 0, 0.0
    request = bytearray((1 << 20) + 8192)
    while True:
        try:
            request_bytes = os.readv(fuse_descriptor, [request])
        except OSError as error:
            if error.errno == errno.ENODEV:
                return
            continue
        start_time, (_, opcode, request_id) = time.monotonic(), struct.unpack_from("IIQ", request)
        reply, error_number, service_s = b"", 0, 0.0
        if opcode in (FUSE_READ, FUSE_WRITE):
            _, offset, size_bytes = struct.unpack_from("QQI", request, 40)
            if opcode == FUSE_READ:
                reply = os.pread(backing_descriptor, size_bytes, offset)
            else:
                os.pwrite(backing_descriptor, memoryview(request)[80:request_bytes], offset)
                reply = struct.pack("II", size_bytes, 0)
            gap_s = (offset - head_offset) / BYTES_PER_SECOND
            positioning_s = gap_s if 0 <= gap_s < SEEK_S else SEEK_S
            service_s, head_offset = positioning_s + size_bytes / BYTES_PER_SECOND, offset + size_bytes
            counters[2 * (opcode == FUSE_WRITE)] += 1
            counters[2 * (opcode == FUSE_WRITE) + 1] += size_bytes
            counters[4] += positioning_s == SEEK_S
        elif opcode == FUSE_FSYNC:
            counters[5] += 1
            service_s = FLUSH_S
        elif opcode == FUSE_INIT:
            reply = struct.pack("IIIIHHIIHHI7I", 7, 31, 1 << 20, FUSE_BIG_WRITES | FUSE_MAX_PAGES, 16, 12, 1 << 20, 1, 256, 0, 0, *[0] * 7)
        elif opcode == FUSE_GETATTR:
            reply = struct.pack("QII6Q10I", 3600, 0, 0, 1, DISK_BYTES, DISK_BYTES // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0)
        elif opcode == FUSE_OPEN:
            reply = struct.pack("QII", 1, FOPEN_DIRECT_IO, 0)
        elif opcode == FUSE_INTERRUPT:
            continue
        elif opcode not in (FUSE_RELEASE, FUSE_FLUSH):
            error_number = errno.ENOSYS
        if service_s and is_delayed.value:
            counters[6] += service_s
            # Back-to-back requests are scheduled from due_time, so that the emulation's own overhead is not charged.
            due_time = (due_time if start_time - due_time < 0.002 else start_time) + service_s
            time.sleep(max(0, due_time - time.monotonic()))
        os.writev(fuse_descriptor, [struct.pack("IiQ", 16 + len(reply), -error_number, request_id), reply])


class HardDisk:
    def __init__(self, mount_directory: Path) -> None:
        self.mount_directory = mount_directory
        self.backing_path, self.image_path = f"{mount_directory}.backing", f"{mount_directory}.image"
        for path in (self.backing_path, self.image_path):
            with open(path, "wb") as file:
                file.truncate(DISK_BYTES)
        run_command("mkfs.ext4", "-q", "-N", "100000", "-E", "lazy_itable_init=0,lazy_journal_init=0", self.backing_path)
        self.counters, self.is_delayed = multiprocessing.RawArray("d", len(COUNTER_NAMES)), multiprocessing.RawValue("b", 0)
        fuse_descriptor = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={fuse_descriptor},rootmode=100000,user_id=0,group_id=0,allow_other"
        if ctypes.CDLL(None, use_errno=True).mount(b"hard-disk", self.image_path.encode(), b"fuse", 0, options.encode()):
            raise OSError(ctypes.get_errno(), f"mount {self.image_path}")
        self.server = multiprocessing.get_context("fork").Process(
            target=serve_requests, args=(fuse_descriptor, self.backing_path, self.counters, self.is_delayed), daemon=True
        )
        self.server.start()
        os.close(fuse_descriptor)
        os.makedirs(mount_directory)
        self.mount_file_system()

    def mount_file_system(self) -> None:
        run_command("mount", "-o", "loop,noatime,no_prefetch_block_bitmaps", self.image_path, self.mount_directory)

    def drop_cache(self) -> None:
        """Empties the page cache of this file system, as hours of other traffic would. No file may be open."""
        self.is_delayed.value = 0
        run_command("umount", self.mount_directory)
        self.mount_file_system()

    @contextlib.contextmanager
    def limit_read_ahead(self, size_kib: int) -> Iterator[None]:
        """Restores the setting afterwards, because the next user of the loop device would inherit it. 0 changes nothing."""
        device = os.stat(self.mount_directory).st_dev
        path = Path(f"/sys/class/bdi/{os.major(device)}:{os.minor(device)}/read_ahead_kb")
        previous = path.read_text()
        path.write_text(str(size_kib or previous))
        try:
            yield
        finally:
            path.write_text(previous)

    def get_counters(self) -> dict[str, float]:
        return dict(zip(COUNTER_NAMES, self.counters))

    def close(self) -> None:
        self.is_delayed.value = 0
        run_command("umount", self.mount_directory)
        run_command("umount", "--lazy", self.image_path)
        self.server.join(10)
