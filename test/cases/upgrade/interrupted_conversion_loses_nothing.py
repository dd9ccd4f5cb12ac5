"""Promise (P3, docs/deployment.md#upgrade): a released store opens whole, also if its first starts are killed or its disk is full.

Steps: a fleet of an earlier release has four groups of files: acked, delivered without an ack, on the relay, and only at the station.
Each node then starts with this build again and again, with ever later kills. Two in five of those starts have a nearly full disk.
Expected: the station lists every file under its ID, and the base delivers each once.
RELEASE selects another release, such as 0_1_0, and GROUP_FILE_COUNT another size.
"""

import os
import random
import shutil
import signal
import subprocess
import time

from upgrade_harness import COURIER, MOUNT_POINTS, WORK_DIRECTORY, Node, read_file, report_verdict, require_condition, write_file

RELEASE_BINARY = os.environ["COURIER_" + os.environ.get("RELEASE", "0_4_0")]
GROUP_FILE_COUNT = int(os.environ.get("GROUP_FILE_COUNT", "500"))
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", WORK_DIRECTORY], check=True)
MOUNT_POINTS.append(WORK_DIRECTORY)
base, station, truck = (Node(name, role, binary=RELEASE_BINARY).start_daemon() for name, role in (("base", "base"), ("ridge", "station"), ("truck", "relay")))
contents_by_path: dict[str, bytes] = {}


def resize_disk(block_count: int) -> None:
    subprocess.run(["mount", "-o", f"remount,nr_blocks={block_count}", WORK_DIRECTORY], check=True)


def run_briefly(node: Node, duration_seconds: float) -> bool:
    """Returns whether the daemon completed its start before it was killed."""
    disk = os.statvfs(WORK_DIRECTORY)
    if random.random() < 0.4:
        resize_disk(disk.f_blocks - disk.f_bfree + random.randrange(2 << random.randrange(9)))
    with subprocess.Popen([COURIER, "run", "-d", node.directory, "--listen", "127.0.0.1:0", "--no-discovery", "--status-listen", ""],
                          stderr=subprocess.PIPE, text=True) as process:
        time.sleep(duration_seconds)
        process.kill()
        log = process.communicate()[1]
    resize_disk(disk.f_blocks)
    return "node started" in log


def list_ids(node: Node, *arguments: str) -> list[tuple[str, str]]:
    return sorted((file["path"], file["id"]) for file in node.list_files(*arguments))


for group, stops in (("acked", (station, base, station)), ("delivered", (station, base)), ("carried", (station,)), ("queued", ())):
    for index in range(GROUP_FILE_COUNT):
        contents_by_path[f"{group}/{index}"] = write_file(f"{group}/{index}", os.urandom(random.randrange(1, 400))).read_bytes()
    station.run_command("send", group)
    shutil.rmtree(WORK_DIRECTORY / group)
    truck.visit_nodes(*stops, timeout_seconds=150)
expected_ids = list_ids(station)
assert len(expected_ids) == len(contents_by_path)
for node in (base, station, truck):
    node.stop_daemon(signal.SIGKILL)
kill_count = 0
for node in (base, station, truck):
    duration_seconds = 0.02
    while not run_briefly(node, duration_seconds):
        duration_seconds, kill_count = 1.25 * duration_seconds, kill_count + 1
    node.start_daemon(binary=COURIER)
has_kept_ids = list_ids(station) == expected_ids
require_condition(lambda: truck.visit_nodes(station, base) and not station.get_status()["pending_files"], "the station has every ack", 300)

wrong_paths = [path for path, content in contents_by_path.items() if read_file(base.directory / "delivered/ridge" / path) != content]
is_delivered_once = list_ids(base, "--state", "delivered") == expected_ids and not any(path.is_file() for path in (base.directory / "versions").rglob("*"))
base.run_command("verify")
report_verdict(has_kept_ids and is_delivered_once and not wrong_paths, f"{kill_count=}, {has_kept_ids=}, {is_delivered_once=}, {wrong_paths[:5]=}")
