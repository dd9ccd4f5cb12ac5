"""The harness of ../count, and the program in preload/, which gives a node the records of peers that never run."""

import os
import subprocess
import sys
from pathlib import Path
from typing import Any

DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(DIRECTORY.parent / "count"))

from scale_harness import WORK_DIRECTORY, Node, measure_contact, measure_disk_mib, measure_seconds, print_figures, wait_until, write_files  # noqa: E402

__all__ = ["WORK_DIRECTORY", "Node", "measure_contact", "measure_disk_mib", "measure_seconds", "print_figures", "run_preload", "send_unbundled_files",
           "wait_until", "write_files"]

MAX_UNBUNDLED_COUNT = 65_536


def run_preload(mode: str, node: Node, *arguments: Any) -> None:
    """Appends records to the archive of the stopped node. COURIER_PRELOAD may name a built program."""
    program = [os.environ["COURIER_PRELOAD"]] if "COURIER_PRELOAD" in os.environ else ["go", "run", "./preload"]
    subprocess.run([*program, mode, "-fleet", WORK_DIRECTORY / "fleet", "-node", node.directory, *map(str, arguments)], cwd=DIRECTORY, check=True)


def send_unbundled_files(station: Node, base: Node, file_count: int, size_bytes: int) -> None:
    """Starts station, and has it accept files that travel alone. Each then stands for a bundle of a larger backlog."""
    if file_count > MAX_UNBUNDLED_COUNT:
        sys.exit(f"FILE_COUNT is {file_count}, but a station sends at most {MAX_UNBUNDLED_COUNT} files alone before their acks")
    for node in (station, base):  # A base would take the records of an unknown run for a sign of its restore.
        run_preload("old-base", node, "-base", base.directory)
    station.start_daemon()
    station.send_files(file_count, size_bytes)
