#!/usr/bin/env python3
"""Attribute the CPU time of the pipeline to subsystems, in seconds per GB and stage.

Usage: profile.py mixed|small|large|tiny TOTAL_MB [courier|parity]
It runs run.sh under perf, with the environment that run.sh describes.
Requires: apt-get install linux-perf, and the permission to sample the kernel.
"""

import re
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

SAMPLE_PERIOD_NS = 250_000
STAGES = ["accept", "station", "relay in", "relay out", "base"]
# A sample belongs to the first subsystem that matches a function of its stack.
SUBSYSTEMS = {
    "page faults": r"^(asm_)?exc_page_fault",
    "interrupts": r"^asm_(sysvec|common_interrupt)",
    "thread switches": r"^__x64_sys_(futex|epoll_pwait|nanosleep|sched_yield)|^schedule$",
    "TCP": r"^(sock_(read|write)_iter|tcp_)",
    "direct I/O": r"iomap_dio_rw",
    "fsync, writeback": r"^__x64_sys_(fsync|fdatasync|sync_file_range)",
    "cached write": r"^__x64_sys_pwrite",
    "cached read": r"^__x64_sys_pread",
    "file metadata": r"^__x64_sys_(open|close|rename|unlink|mkdir|.*stat|.*chmod|utime|fallocate|ftruncate|fcntl|epoll_ctl|fadvise)",
    "other kernel": r"^(entry_SYSCALL|do_syscall|ret_from_fork|asm_exc)",
    "Ed25519, X25519": r"25519",
    "SHA-256": r"sha256",
    "BLAKE3": r"blake3",
    "cipher": r"/gcm\.|chacha20",
    "CRC-32C": r"crc32",
    "erasure code, XOR": r"reedsolomon|subtle\.xor",
    "copies": r"^runtime\.memmove",
    "Go allocator, GC": r"^runtime\.(mallocgc|gc|bgsweep|bgscavenge|newstack|memclr)",
    "Go scheduler": r"^runtime\.(schedule|sysmon|mcall|wakep|ready|newproc|selectgo|chan|exitsyscall|reentersyscall)",
    "other user": r"",
}
PATTERNS = {name: re.compile(pattern, re.MULTILINE) for name, pattern in SUBSYSTEMS.items()}


def read_samples(profile_path: Path) -> Iterator[tuple[int, str]]:
    """Yield the process ID and the stack, one function a line, of each sample of courier."""
    command = ["perf", "script", "-i", str(profile_path), "--comms", "courier", "--no-inline", "-F", "pid,ip,sym"]
    for sample in subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip().split("\n\n"):
        process_id, *frames = sample.split("\n")
        yield int(process_id.split()[0]), "\n".join(frame.split(maxsplit=1)[1] for frame in frames)


def main() -> None:
    distribution, total_mb, tool = (*sys.argv[1:], "courier")[:3]
    counts: dict[int, Counter[str]] = {}  # by process ID, in the order of their starts
    daemon_ids: set[int] = set()
    with tempfile.TemporaryDirectory() as directory:
        profile_path = Path(directory) / "perf.data"
        record = ["perf", "record", "-q", "-g", "-e", "cpu-clock", "-c", str(SAMPLE_PERIOD_NS), "-o", str(profile_path)]
        subprocess.run([*record, Path(__file__).with_name("run.sh"), distribution, total_mb, tool], check=True)
        for process_id, stack in read_samples(profile_path):
            subsystem = next(name for name, pattern in PATTERNS.items() if pattern.search(stack))
            counts.setdefault(process_id, Counter()).update([subsystem, "total"])
            if "courier/internal/daemon.Run" in stack:
                daemon_ids.add(process_id)

    columns = [count for process_id, count in counts.items() if process_id in daemon_ids]
    columns.append(sum((count for process_id, count in counts.items() if process_id not in daemon_ids), Counter()))
    columns.append(sum(columns, Counter()))
    seconds_per_gb = SAMPLE_PERIOD_NS / 1e9 / (int(total_mb) / 1000)
    print("subsystem", *STAGES, "CLI", "total", sep="\t")
    for name in [*SUBSYSTEMS, "total"]:
        print(name, *(f"{column[name] * seconds_per_gb:.2f}" for column in columns), sep="\t")


if __name__ == "__main__":
    main()
