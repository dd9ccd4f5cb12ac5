#!/usr/bin/env python3
"""usage: interfaces.py BINARY FILE_COUNT [CASE...]

Times the acceptance of FILE_COUNT files of 1 kB through each interface of a new station, and the handling of their acks.
The CPU time is that of the daemon and its clients.
"""

import os
import random
import resource
import shutil
import struct
import subprocess
import sys
from typing import Any, Callable

from scale_harness import BINARY, WORK_DIRECTORY, Node, measure_seconds, print_figures, wait_until, write_files

FILE_BYTES = 1000
SINGLE_COUNT = 500
file_count, source = int(sys.argv[2]), WORK_DIRECTORY / "source"
base = Node("base", "base")


def generate_text(size_bytes: int) -> bytes:
    start = random.randrange(10**9, 2 * 10**9)
    return b"".join(b"%d,probe-7,%.2f,%d,ok\n" % (start + row, random.gauss(20, 1), random.randrange(990, 1010)) for row in range(size_bytes // 25))[:size_bytes]


def generate_samples(size_bytes: int) -> bytes:
    level = random.randrange(-9000, 9000)
    return struct.pack(f"<{size_bytes // 2}h", *(level := level + random.randrange(-20, 21) for _ in range(size_bytes // 2)))


def measure_action(label: str, station: Node, count: int, action: Callable[[], Any]) -> None:
    def read_cpu_seconds() -> float:
        return station.read_cpu_seconds() + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    cpu_seconds, seconds = read_cpu_seconds(), measure_seconds(action)
    print_figures(label, files_per_s=round(count / seconds), cpu_us_per_file=round(1e6 * (read_cpu_seconds() - cpu_seconds) / count, 1), peak_mib=station.read_peak_mib())


def list_paths() -> list[str]:
    return sorted(f"{parent}/{name}" for parent, _, names in os.walk(source) for name in names)


def measure_directory(label: str, station: Node) -> None:
    measure_action(label, station, file_count, lambda: station.run_command("send", source))


def measure_arguments(label: str, station: Node) -> None:
    command, paths = ["xargs", "-0", "-s", "1000000", BINARY, "send", "-d", str(station.directory), "--root", str(source)], "\0".join(list_paths())
    measure_action(label, station, file_count, lambda: subprocess.run(command, input=paths.encode(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=True))


def measure_json(label: str, station: Node) -> None:
    measure_action(label, station, file_count, lambda: station.run_command("send", "--json", source))


def measure_singles(label: str, station: Node) -> None:
    paths = list_paths()[:SINGLE_COUNT]
    measure_action(label, station, len(paths), lambda: [station.run_command("send", path) for path in paths])


def measure_api(label: str, station: Node) -> None:
    sources = [{"source_path": path, "path": os.path.relpath(path, source)} for path in list_paths()]
    measure_action(label, station, file_count, lambda: station.call_api("send", {"sources": sources, "brief": True}))


def measure_repetition(label: str, station: Node) -> None:
    station.run_command("send", source)
    measure_directory(label, station)


def measure_watch(label: str, station: Node) -> None:
    measure_action(label, station, file_count, lambda: wait_until(lambda: station.get_local_status()["pending_files"] >= file_count, 3000, 0.1))


def measure_acks(label: str, station: Node) -> None:
    relay = Node("relay", "relay")
    relay.start_daemon()
    base.start_daemon()
    station.run_command("send", source)
    for peer in (station, base):
        relay.call_api("connect", peer.address)
        wait_until(lambda: relay.get_contact().get("done") and (peer is station or base.get_local_status()["delivered_files"] == file_count), 3000, 0.1)
        relay.call_api("disconnect", peer.name)
    relay.call_api("connect", station.address)
    measure_action(label, station, file_count, lambda: wait_until(lambda: station.get_local_status()["pending_files"] == 0, 3000, 0.05))
    relay.destroy_node()
    base.destroy_node()


CASES: dict[str, tuple[Callable[[str, Node], None], Callable[[int], bytes]]] = {
    "directory": (measure_directory, os.urandom), "arguments": (measure_arguments, os.urandom), "json": (measure_json, os.urandom),
    "single": (measure_singles, os.urandom), "api": (measure_api, os.urandom), "repeated": (measure_repetition, os.urandom),
    "watch": (measure_watch, os.urandom), "acks": (measure_acks, os.urandom),
    "text": (measure_directory, generate_text), "samples": (measure_directory, generate_samples),
}
written_with = None
for name in sys.argv[3:] or CASES:
    measure_case, generate_content = CASES[name]
    if generate_content is not written_with:
        shutil.rmtree(source, ignore_errors=True)
        write_files(source, file_count, FILE_BYTES, generate_content=generate_content)
        written_with = generate_content
    node = Node(name, "station", f'[[watch]]\ndirectory = "{source}"\nsettle_time = "500ms"' if name == "watch" else "")
    node.start_daemon()
    measure_case(name, node)
    node.destroy_node()
