"""Promise (docs/relays.md): a relay shows `done` only if staying moves no more data.

Trigger: the station accepts a small and a large file, from `send` or from a watched directory, while a relay is connected.
CONTROL=1 lets the station finish first.
"""

import os
import random
import subprocess
from pathlib import Path
from typing import Callable

from node_harness import BINARY, WORK_DIRECTORY, Node, report_verdict, require_condition, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
LARGE_FILE_BYTES = 256 << 20


def write_burst(directory: str) -> Path:
    path = WORK_DIRECTORY / directory
    path.mkdir()
    (path / "small").write_bytes(random.randbytes(1000))
    (path / "large").write_bytes(random.randbytes(64 << 20) * (LARGE_FILE_BYTES >> 26))
    return path


def get_departure(relay: Node) -> str:
    return str(relay.get_status()["departure"]["state"])


def count_files_at_departure(relay: Node) -> int:
    """Returns the files on board once the relay shows `done`. An older status would count too few, so it asks again."""
    while get_departure(relay) != "done":
        pass
    return int(relay.get_status()["pending_files"])


def start_send(station: Node, directory: str) -> subprocess.Popen[bytes]:
    """Returns once the station has the small file. The large one is then being accepted."""
    previous_count = station.get_status()["pending_files"]
    process = subprocess.Popen([BINARY, "send", "-d", station.directory, write_burst(directory)], stdout=subprocess.DEVNULL)
    while station.get_status()["pending_files"] == previous_count:
        assert process.poll() in (None, 0)
    if IS_CONTROL:
        process.wait()
    return process


def start_contact(station: Node, relay: Node) -> None:
    relay.run_command("connect", f"127.0.0.1:{station.port}")


def run_send_before_contact(station: Node, relay: Node) -> None:
    start_send(station, "first")
    start_contact(station, relay)


def run_send_during_contact(station: Node, relay: Node) -> None:
    start_contact(station, relay)
    require_condition(lambda: get_departure(relay) == "done", "the empty contact is done")
    start_send(station, "second")
    assert wait_until(lambda: relay.get_status()["pending_files"] > 0)


def run_watch(station: Node, relay: Node) -> None:
    write_burst("third").rename(WORK_DIRECTORY / "watched/burst")
    if IS_CONTROL:
        require_condition(lambda: station.get_status()["pending_files"] == 2, "the watch has accepted both files")
    start_contact(station, relay)


Node("base", "base")
(WORK_DIRECTORY / "watched").mkdir()
scenarios: list[Callable[[Node, Node], None]] = [run_send_before_contact, run_send_during_contact, run_watch]
file_counts = {}
for index, scenario in enumerate(scenarios):
    config = f'[[watch]]\ndirectory = "{WORK_DIRECTORY}/watched"\nsettle_time = "3s"' if scenario is run_watch else ""
    station, relay = Node(f"station{index}", "station", config=config).start_daemon(), Node(f"relay{index}", "relay").start_daemon()
    scenario(station, relay)
    file_counts[scenario.__name__] = count_files_at_departure(relay)
    station.stop_daemon()
    relay.stop_daemon()
report_verdict(set(file_counts.values()) == {2}, f"files on board at the first `done`: {file_counts}, expected 2")
