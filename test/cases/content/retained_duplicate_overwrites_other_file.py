#!/usr/bin/env python3
"""The base loses its output disk and the station its store. The station sends run.tmp and then run again, and the
base retains both in duplicates/. Uses node_harness.

Expected (docs/base.md, B6, C1): the base has the content of both acked files.
Got: it writes duplicates/station/run through duplicates/station/run.tmp, which destroys the last copy of run.tmp.

CONTROL=1 names the first file run.old.
"""

import atexit
import os
import shutil
import subprocess
from pathlib import Path

from node_harness import WORK_DIRECTORY, Node, report_verdict

CONTENTS = {"run.old" if os.environ.get("CONTROL") == "1" else "run.tmp": b"first file", "run": b"second file"}


def send_files() -> None:
    for name in CONTENTS:
        station.run_command("send", "--root", ".", name)
        station.wait_for_acks()


def mount_output_disk() -> None:
    """Mounts an empty disk, because the base retains nothing on one that is 90% full."""
    os.makedirs("disk", exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", "disk"], check=True)
    os.mkdir("disk/output")


def unmount_output_disk() -> None:
    subprocess.run(["umount", "--lazy", f"{WORK_DIRECTORY}/disk"], check=True)


mount_output_disk()
atexit.register(unmount_output_disk)
base = Node("base", "base", config=f'output_directory = "{WORK_DIRECTORY}/disk/output"\nwork_directory = "{WORK_DIRECTORY}/disk/work"')
base.run_command("init", "store")
station = Node("station", "station").start_daemon(base.start_daemon())
for name, content in CONTENTS.items():
    Path(name).write_bytes(content)
send_files()
station.stop_daemon()
base.stop_daemon()
unmount_output_disk()
shutil.rmtree("station/store")
mount_output_disk()
for node in (base, station):
    node.run_command("recover", "--approve", "new-store")
station.start_daemon(base.start_daemon())
send_files()
base.stop_daemon()
copies = {str(path): path.read_bytes() for tree in ("output", "work/duplicates") for path in Path("disk", tree).rglob("*") if path.is_file()}
report_verdict(set(CONTENTS.values()) <= set(copies.values()), f"acked: {list(CONTENTS)}; the base has {copies}")
