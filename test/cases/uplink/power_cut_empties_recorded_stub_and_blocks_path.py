"""Promise (P5, docs/hook.md): a hook may leave a stub, and a new version then takes the path.

Trigger: the hook succeeds and leaves a stub, and the base records both. The base then loses power before the kernel's writeback
of the stub (about 30 s). CONTROL=1 kills the base without a power cut. It needs root.
"""

import json
import os
import signal
import subprocess
from pathlib import Path

from node_harness import WORK_DIRECTORY, Node, mount_image, report_verdict, require_condition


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


def send_version(content: bytes) -> None:
    station.send_file("status.txt", content)
    require_condition(lambda: all(file.get("archived_at") for file in station.list_files()), "every version is archived")


base_disk, remote_directory = mount_image("base-disk", 64 << 20, "mkfs.ext4", "-b", "4096"), WORK_DIRECTORY / "remote"
remote_directory.mkdir()
script = (f'cp "$COURIER_DESTINATION" "{remote_directory}/$COURIER_PATH" && rm "$COURIER_DESTINATION" && '
          'echo "uploaded $COURIER_FILE_ID" >"$COURIER_DESTINATION"')
base = Node("base", "base", directory="base-disk/base", config=f"delivery_hook = {json.dumps(['sh', '-c', script])}")
subprocess.run(["sync", "--file-system", base_disk], check=True)
station = Node("station", "station").start_daemon(base.start_daemon())
send_version(b"first version")
if os.environ.get("CONTROL") == "1":
    base.stop_daemon(signal.SIGKILL)
else:
    cut_power(base, base_disk)
base.start_daemon()
send_version(b"second version")
send_version(b"third version")
uploaded = (remote_directory / "status.txt").read_bytes()
report_verdict(uploaded == b"third version", f"the remote path has {uploaded!r}; warnings: {base.list_warnings()}")
