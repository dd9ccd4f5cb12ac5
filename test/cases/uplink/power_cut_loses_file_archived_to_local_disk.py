"""Promise (docs/hook.md): rclone-hook.sh works with any rclone remote, `move` deletes the base's copy only after the upload, and the
station keeps its second copy until the file is archived. Crashes lose no delivered file.

Trigger: the remote is a local ext4 disk, and the base loses power before the kernel's writeback of the upload (about 30 s).
CONTROL=1 kills the base without a power cut. It needs root and rclone.
"""

import json
import os
import random
import signal
import subprocess
from pathlib import Path

from node_harness import PACKAGING_DIRECTORY, Node, mount_image, report_verdict, require_condition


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


base_disk, archive_disk = (mount_image(name, 64 << 20, "mkfs.ext4", "-b", "4096") for name in ("base-disk", "archive-disk"))
hook = ["env", "RCLONE_CONFIG=/dev/null", "sh", str(PACKAGING_DIRECTORY / "uplink/rclone-hook.sh"), "move", str(archive_disk)]
base = Node("base", "base", directory="base-disk/base", config=f"delivery_hook = {json.dumps(hook)}")
subprocess.run(["sync", "--file-system", base_disk], check=True)
base.start_daemon()
station = Node("station", "station").start_daemon(base)
content = random.randbytes(200_000)
station.send_file("trace.bin", content)
Path("trace.bin").unlink()
require_condition(lambda: station.list_files()[0].get("archived_at"), "the station lists the file as archived")
uploaded_path, delivered_path = archive_disk / "files/station/trace.bin", base.directory / "delivered/station/trace.bin"
assert uploaded_path.read_bytes() == content

if os.environ.get("CONTROL") == "1":
    base.stop_daemon(signal.SIGKILL)
else:
    cut_power(base, base_disk, archive_disk)
base.start_daemon()

recover_output = base.run_command("recover", "--approve", "resend", check=False).decode()
copies = [path for disk in (base_disk, archive_disk) for path in disk.rglob("*") if path.is_file() and path.read_bytes() == content]
spool_bytes = sum(path.stat().st_size for path in station.directory.rglob("*") if "spool" in path.parts and path.is_file())
uploaded_bytes = uploaded_path.stat().st_size if uploaded_path.exists() else None
report_verdict(bool(copies) or spool_bytes >= len(content),
               f"intact copies: {len(copies)}; uploaded bytes: {uploaded_bytes} of {len(content)}; at the base: {delivered_path.exists()}; "
               f"station spool bytes: {spool_bytes}; recover: {recover_output.splitlines()[-1:]}")
