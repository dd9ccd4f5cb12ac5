"""Promise (docs/push.md#trials): a pushed upgrade that fails its trial returns to release 0.4.0 on the same store, and loses no file.

Steps: a station and a relay of 0.4.0 have pending files, and the base has been upgraded. Each gets this build, behind a script that
fails at every start once a flag file exists. During its trial the station accepts small files, a large one and a longer version of a file.
Expected: both run 0.4.0 again, and the base lists the pushes as failed and gets every file once.
"""

import os
import signal
from typing import Any

from upgrade_harness import (BINARY_NAME, COURIER, COURIER_0_4_0, PACKAGING_DIRECTORY, WORK_DIRECTORY, Node, read_file, report_verdict,
                             require_condition, write_file)

SMALL_FILE_COUNT = 100
hook_setting = f'inbox_hook = ["{PACKAGING_DIRECTORY}/upgrade-hook.sh"]'
base = Node("base", "base", binary=COURIER_0_4_0).start_daemon()
station = Node("ridge", "station", config=hook_setting, binary=COURIER_0_4_0).start_daemon()
truck = Node("truck", "relay", config=hook_setting, binary=COURIER_0_4_0).start_daemon()
van = Node("van", "relay", binary=COURIER_0_4_0).start_daemon()
contents_by_path: dict[str, bytes] = {}


def send_files(directory: str) -> None:
    new_contents = {f"{directory}/{index}": os.urandom(100) for index in range(SMALL_FILE_COUNT)}
    new_contents |= {f"{directory}/large": b"sample\n" * 1_000_000, "log": contents_by_path.get("log", b"") + os.urandom(200_000)}
    for path, content in new_contents.items():
        write_file(f"sources/{path}", content)
    station.run_command("send", "--root", "sources", f"sources/{directory}", "sources/log")
    contents_by_path.update(new_contents)


def has_release(node: Node, release: str) -> bool:
    """Starts the daemon again if it has exited, as systemd does."""
    if not node.is_running():
        try:
            node.start_daemon()
        except RuntimeError:
            return False
    return node.get_status().get("version", "").startswith(release)


def start_trial(node: Node) -> dict[str, Any]:
    push = base.push_files(node.name, WORK_DIRECTORY / "dist" / BINARY_NAME)[0]
    require_condition(lambda: van.visit_nodes(base), "the van has the push", 120)
    van.visit_nodes(node, timeout_seconds=120)  # A second contact could pass the trial.
    require_condition(lambda: has_release(node, release), f"{node.name} tries the binary", 240)
    return push


send_files("delivered")
truck.visit_nodes(station, base, station)
send_files("carried")
truck.visit_nodes(station)
base.restart_daemon(COURIER)
release = base.get_status()["version"]
flag_path = WORK_DIRECTORY / "faulty"
write_file(f"dist/{BINARY_NAME}", f'#!/bin/sh\n[ ! -e {flag_path} ] || exit 2\nexec {COURIER} "$@"\n', 0o755)
pushes = {node: start_trial(node) for node in (truck, station)}
send_files("trial")
flag_path.touch()
for node in pushes:
    node.stop_daemon(signal.SIGKILL)
    require_condition(lambda: has_release(node, "0.4.0"), f"{node.name} returns to 0.4.0", 120)
send_files("rolled-back")


def list_obstacles() -> list[str]:
    truck.visit_nodes(station, base)
    van.visit_nodes(station, base)
    obstacles = [path for path, content in contents_by_path.items() if read_file(base.directory / "delivered/ridge" / path) != content]
    obstacles += [f"the push to {node.name}" for node, push in pushes.items() if base.get_push_result(push, node).get("state") != "failed"]
    return obstacles + [f"pending files at {node.name}" for node in pushes if node.get_status()["pending_files"]]


for _ in range(8):
    if not (obstacles := list_obstacles()):
        break
older_paths = [path.name for path in (base.directory / "versions").rglob("*") if path.is_file()]
report_verdict(not obstacles and all(name.endswith("log") for name in older_paths) and len(older_paths) <= 3,
               f"obstacles: {obstacles[:5]}; in versions/: {older_paths[:5]}")
