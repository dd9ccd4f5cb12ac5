"""Promise (P1, P4): once `send` has printed an ID, the file survives a power cut and its source may be deleted.
`recover` exits 0 only if the stopped node can start.

Trigger: a station is restored by docs/runbook.md#recover-a-node, and loses power before the kernel's writeback of the
copied backup (about 30 s), after `recover`, the start and `send` have all succeeded. CONTROL=1 syncs the copy first. It needs root.
"""

import os
import random
import signal
import subprocess
from pathlib import Path

from node_harness import Node, mount_image, report_verdict, wait_until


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


station_disk = mount_image("station-disk", 64 << 20, "mkfs.ext4", "-b", "4096")
base = Node("base", "base").start_daemon()
station = Node("station", "station", directory="station-disk/node").start_daemon()
station.send_file("trace.bin", random.randbytes(100_000))
station.stop_daemon()
subprocess.run(["cp", "-a", station.directory, "backup"], check=True)

subprocess.run(["mv", "-T", "--backup=numbered", station.directory, f"{station.directory}.damaged"], check=True)
subprocess.run(["cp", "-aT", "backup", station.directory], check=True)
if os.environ.get("CONTROL") == "1":
    subprocess.run(["sync", "--file-system", station_disk], check=True)
station.run_command("recover")
station.start_daemon()
file_id = station.run_command("send", "--root", ".", "trace.bin").split()[0].decode()
Path("trace.bin").unlink()
cut_power(station, station_disk)

empty_names = [name for name in ("identity.pem", "courier.toml") if (station.directory / name).stat().st_size == 0]
station.run_command("recover", "--fleet", "fleet", "--name", "station", "--approve", "new-key")
station.start_daemon(base)
delivered_path = base.directory / "delivered/station/trace.bin"
wait_until(lambda: delivered_path.exists() or "source_lost" in station.list_warnings())
is_delivered = wait_until(delivered_path.exists, 5)
report_verdict(is_delivered and not empty_names, f"empty after the power cut: {empty_names}; {file_id} is delivered: {is_delivered}; "
               f"states: {[file['state'] for file in station.list_files()]}")
