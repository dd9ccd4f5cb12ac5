"""Promise (docs/hook.md): the rclone hook makes an upload to a local disk durable before it exits with 0.

Trigger: the disk is behind a `union`, `combine` or `crypt` remote, and loses power before the kernel's writeback.
CONTROL=1 syncs the disk first. It needs root and rclone.
"""

import os
import random
import subprocess
from pathlib import Path

from node_harness import PACKAGING_DIRECTORY, mount_image, report_verdict

content = random.randbytes(200_000)
Path("trace.bin").write_bytes(content)
password = subprocess.run(["rclone", "--config", os.devnull, "obscure", "password"], capture_output=True, check=True, text=True).stdout
environment = os.environ | {
    "RCLONE_CONFIG": os.path.abspath("rclone.conf"), "COURIER_DESTINATION": os.path.abspath("trace.bin"), "COURIER_IS_CURRENT": "true",
    "COURIER_STATION": "station", "COURIER_PATH": "day/trace.bin", "COURIER_FILE_ID": "1",
}
is_durable: dict[str, bool] = {}
for kind in ("union", "combine", "crypt"):
    disk = mount_image(kind, 16 << 20, "mkfs.ext4", "-b", "4096").absolute()
    for name in ("a", "b"):
        (disk / name).mkdir()
    settings = {"union": f"upstreams = {disk}/a {disk}/b", "combine": f"upstreams = pool={disk}/a other={disk}/b", "crypt": f"remote = {disk}/a\npassword = {password}"}
    Path("rclone.conf").write_text(f"[{kind}]\ntype = {kind}\n{settings[kind]}\n")
    subprocess.run(["sync", "--file-system", disk], check=True)
    subprocess.run(["sh", PACKAGING_DIRECTORY / "uplink/rclone-hook.sh", "copy", f"{kind}:pool"], env=environment, check=True)
    if os.environ.get("CONTROL") == "1":
        subprocess.run(["sync", "--file-system", disk], check=True)
    subprocess.run(["cp", "--sparse=always", f"{disk}.image", f"{disk}.snapshot"], check=True)
    subprocess.run(["umount", "--lazy", disk], check=True)
    subprocess.run(["mount", "-o", "loop", f"{disk}.snapshot", disk], check=True)
    is_durable[kind] = subprocess.run(["rclone", "cat", f"{kind}:pool/files/station/day/trace.bin"], env=environment, capture_output=True, check=False).stdout == content
report_verdict(all(is_durable.values()), f"durable: {is_durable}")
