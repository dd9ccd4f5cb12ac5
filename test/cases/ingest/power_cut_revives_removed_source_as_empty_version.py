"""Promise (P1, P5, docs/watch.md#remove-sources): an accepted file survives a power cut, and its newest version has the path.

Trigger: the watched directory is on its own disk, with remove_when = "accepted" and a settle_time below the kernel's writeback
delay of 30 s. The instrument does not fsync. The station loses power within one journal commit (5 s) after it has removed the source.
CONTROL=1 makes that removal durable first. It needs root.
"""

import os
import random
import signal
import subprocess
from pathlib import Path

from node_harness import Node, mount_image, report_verdict, require_condition


def cut_power(node: Node, *mount_points: Path) -> None:
    """Replaces each file system with what its block device has received."""
    assert node.process
    node.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, node.process.pid, os.WSTOPPED)
    for mount_point in mount_points:
        subprocess.run(["cp", "--sparse=always", f"{mount_point}.image", f"{mount_point}.snapshot"], check=True)
    node.stop_daemon(signal.SIGKILL)
    for mount_point in mount_points:
        subprocess.run(["umount", "--lazy", mount_point], check=True)
        subprocess.run(["mount", "-o", "loop", f"{mount_point}.snapshot", mount_point], check=True)


station_disk, source_disk = (mount_image(name, 64 << 20, "mkfs.ext4", "-b", "4096") for name in ("station-disk", "source-disk"))
watched_directory = source_disk / "camera"
watched_directory.mkdir()
base = Node("base", "base").start_daemon()
station = Node("station", "station", directory="station-disk/node",
               config=f'[[watch]]\ndirectory = "{watched_directory}"\nsettle_time = "1s"\nremove_when = "accepted"')
subprocess.run(["sync", "--file-system", station_disk], check=True)
station.start_daemon()
content = random.randbytes(100_000)
(watched_directory / "frame.jpg").write_bytes(content)
subprocess.run(["sync", watched_directory], check=True)  # Like the periodic journal commit, this stores the name without the data.
require_condition(lambda: not os.listdir(watched_directory), "the station removes the source")
if os.environ.get("CONTROL") == "1":
    subprocess.run(["sync", watched_directory], check=True)
cut_power(station, station_disk, source_disk)

station.start_daemon(base)
require_condition(lambda: not os.listdir(watched_directory), "the watched directory is empty")
station.wait_for_acks()
delivered = (base.directory / "delivered/station/camera/frame.jpg").read_bytes()
base.run_command("prune", "--yes")
copy_count = sum(path.read_bytes() == content for path in base.directory.rglob("*frame.jpg"))
report_verdict(delivered == content, f"the path has {len(delivered)} of {len(content)} bytes; intact copies after prune: {copy_count}; "
               f"warnings: {base.list_warnings() + station.list_warnings()}")
