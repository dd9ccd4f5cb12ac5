#!/usr/bin/env python3
"""usage: link MBIT_PER_S ROUND_TRIP_MS million.py BINARY [FILE_COUNT [LARGE_BYTES]]

Four stations send FILE_COUNT files of up to 1 kB, and one of LARGE_BYTES each, to a base that moves them to SeaweedFS. The
Python consumer follows the feed. The uplink drops every packet for 45 s, and the base, a station and the consumer are killed.
The run fails unless the bucket has each file once with its hash, and the feed has each of its events once.
"""

import atexit
import hashlib
import json
import os
import random
import shutil
import signal
import sqlite3
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

from servers import WORK_DIRECTORY, run_far_rclone, start_seaweedfs
from scale_harness import BINARY, Node, measure_disk_mib, print_figures, wait_until

STATION_COUNT, WAVE_FILE_COUNT, OUTAGE_SECONDS = 4, 10_000, 45
MAX_BACKLOG_FILES = 300_000  # Each takes an inode and a block at the base.
small_count = int(sys.argv[2]) if sys.argv[2:] else 1_000_000
large_bytes = int(sys.argv[3]) if sys.argv[3:] else 200_000_000
total_count = small_count + STATION_COUNT
upload_table, remote, server = start_seaweedfs()
base = Node("base", "base", upload_table + "remove_local = true")
base.start_daemon()
stations = [Node(f"station{index}", "station", f'peers = ["{base.address}"]') for index in range(STATION_COUNT)]
for station in stations:
    station.start_daemon()
source_root = Path(tempfile.mkdtemp(dir="/dev/shm"))
atexit.register(shutil.rmtree, source_root, ignore_errors=True)
md5_by_path: dict[str, str] = {}
sha256_by_path: dict[str, str] = {}
counts = {"delivered": 0, "archived": 0}


def send_wave(station: Node, name: str, sizes: list[int]) -> None:
    directory = source_root / station.name / name
    directory.mkdir(parents=True)
    for index, size_bytes in enumerate(sizes):
        content, path = os.urandom(size_bytes), f"{station.name}/{name}/{index}"
        (source_root / path).write_bytes(content)
        md5_by_path[path], sha256_by_path[path] = hashlib.md5(content).hexdigest(), hashlib.sha256(content).hexdigest()
    wait_until(lambda: len(md5_by_path) - counts["archived"] <= MAX_BACKLOG_FILES, 3000, 0.5)
    if not wait_until(lambda: subprocess.run([BINARY, "send", "-d", station.directory, directory], capture_output=True, check=False).returncode == 0, 300, 1):
        raise RuntimeError(f"{station.name} does not accept {directory}")
    shutil.rmtree(directory)


def feed_station(index: int) -> None:
    starts = range(0, small_count // STATION_COUNT, WAVE_FILE_COUNT)
    for wave, start in enumerate(starts):
        if wave == (index + 1) * len(starts) // (STATION_COUNT + 1):
            send_wave(stations[index], "large", [large_bytes])
        send_wave(stations[index], f"wave-{wave}", [random.randrange(1000) for _ in range(min(WAVE_FILE_COUNT, starts.stop - start))])


def start_consumer(*flags: str) -> subprocess.Popen[bytes]:
    script = Path(__file__).parents[2] / "packaging/events/consumer.py"
    process = subprocess.Popen([script, base.directory, WORK_DIRECTORY / "events.db", *flags], stderr=subprocess.DEVNULL, process_group=0,
                               env=os.environ | {"PATH": f"{WORK_DIRECTORY}/bin:{os.environ['PATH']}"})
    atexit.register(kill_consumer, process)
    return process


def kill_consumer(process: subprocess.Popen[bytes]) -> None:
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def restart_consumer() -> None:
    global consumer
    kill_consumer(consumer)
    consumer = start_consumer("--follow")


def restart_node(node: Node) -> None:
    if node is base:
        base_usage.append((base.read_cpu_seconds(), base.read_peak_mib()))
    node.stop_daemon()
    print_figures("killed", node=node.name, start_s=node.start_daemon())


def cut_uplink() -> None:
    global outage_end
    os.kill(os.getppid(), signal.SIGUSR1)
    outage_end = time.monotonic() + OUTAGE_SECONDS
    print_figures("outage", seconds=OUTAGE_SECONDS)


def check_bucket() -> None:
    """Compares the MD5 that the server has computed for each small file, and downloads the large ones."""
    actual = {line[34:]: line[:32] for line in run_far_rclone("md5sum", "--fast-list", remote).stdout.decode().splitlines()}
    for path in [path for path in actual if "/large/" in path]:
        actual[path] = hashlib.md5(run_far_rclone("cat", f"{remote}/{path}").stdout).hexdigest()
    if difference := actual.items() ^ {("files/" + path, md5) for path, md5 in md5_by_path.items()}:
        sys.exit(f"{len(difference)} objects are missing, wrong or unexpected: {sorted(difference)[:10]}")


def check_feed() -> None:
    start = time.monotonic()
    lines = subprocess.run([BINARY, "events", "-d", base.directory, "--json"], capture_output=True, check=True).stdout.splitlines()
    print_figures("feed", events=len(lines), events_per_s=len(lines) / (time.monotonic() - start), log_mib=measure_disk_mib(base.directory / "delivery-log/events"))
    events = [(event["type"], f"{event['station']}/{event['path']}", event["sha256"]) for event in map(json.loads, lines)]
    if sorted(events) != sorted((kind, path, sha256) for kind in ("delivered", "archived") for path, sha256 in sha256_by_path.items()):
        sys.exit("the feed does not have each delivery and archival once")
    rows = sqlite3.connect(WORK_DIRECTORY / "events.db").execute("SELECT type, station, path, sha256 FROM events ORDER BY rowid")
    if [(kind, f"{station}/{path.decode()}", sha256) for kind, station, path, sha256 in rows] != events:
        sys.exit("the consumer has other events than the feed")


(WORK_DIRECTORY / "bin").mkdir()
(WORK_DIRECTORY / "bin/courier").symlink_to(BINARY)
consumer, outage_end = start_consumer("--follow"), None
base_usage: list[tuple[float, int]] = []
faults: list[tuple[float, Callable[[], None]]] = [  # by the archived share
    (0.1, restart_consumer), (0.2, lambda: restart_node(base)), (0.3, lambda: restart_node(stations[0])), (0.4, cut_uplink),
    (0.55, lambda: restart_node(base)), (0.7, restart_consumer), (0.85, lambda: restart_node(base)),
]
start = printed_at = time.monotonic()
seconds_by_milestone: dict[str, float] = {}
with ThreadPoolExecutor() as executor:
    feeders = [executor.submit(feed_station, index) for index in range(STATION_COUNT)]
    while counts["archived"] < total_count:
        time.sleep(0.5)
        status, now = base.get_local_status(), time.monotonic()
        counts.update(delivered=status["delivered_files"], archived=status["delivered_files"] - status.get("unarchived_files", 0))
        for feeder in filter(lambda feeder: feeder.done(), feeders):
            feeder.result()
        for phase, share in ((phase, share) for phase in counts for share in (50, 90, 100) if 100 * counts[phase] >= share * total_count):
            seconds_by_milestone.setdefault(f"{phase}_{share}_s", now - start)
        if outage_end and now > outage_end:
            outage_end = os.kill(os.getppid(), signal.SIGUSR2)
        if faults and counts["archived"] >= faults[0][0] * total_count:
            faults.pop(0)[1]()
        if now - printed_at > 10:
            printed_at = now
            print_figures("progress", seconds=now - start, written=len(md5_by_path), **counts, base_cpu_s=base.read_cpu_seconds(),
                          warnings=",".join(warning["code"] for warning in status["warnings"] or []))
base_usage.append((base.read_cpu_seconds(), base.read_peak_mib()))
server_ticks = sum(map(int, Path(f"/proc/{server.pid}/stat").read_text().split()[13:15]))
print_figures("done", **seconds_by_milestone, base_cpu_s=sum(cpu for cpu, _ in base_usage), base_peak_mib=max(peak for _, peak in base_usage),
              server_cpu_s=server_ticks / os.sysconf("SC_CLK_TCK"))
if not wait_until(lambda: not any(path.is_file() for path in (base.directory / "delivered").rglob("*")), 60, 1):
    sys.exit("the base has kept a file")
kill_consumer(consumer)
start_consumer().wait()
check_feed()
check_bucket()
print_figures("verified", files=total_count, disk_mib=measure_disk_mib(WORK_DIRECTORY))
