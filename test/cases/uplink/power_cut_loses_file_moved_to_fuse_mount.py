"""Promise (docs/hook.md): the rclone hook makes an upload to a local path durable before `move` deletes the base's copy.

Trigger: the remote is a mergerfs mount, whose server gets no request for syncfs, and the power fails after the hook.
CONTROL=1 syncs the disk below the mount first. It needs root, rclone and mergerfs.
"""

import hashlib
import os
import random
import subprocess
from pathlib import Path

from node_harness import MOUNT_POINTS, PACKAGING_DIRECTORY, WORK_DIRECTORY, mount_image, report_verdict

archive_disk, pool = mount_image("archive-disk", 64 << 20, "mkfs.ext4", "-b", "4096"), WORK_DIRECTORY / "pool"
pool.mkdir()
subprocess.run(["mergerfs", "-o", "minfreespace=1M", archive_disk, pool], check=True)
MOUNT_POINTS.append(pool)


def read_durable_contents(snapshot_name: str) -> set[bytes]:
    """Returns the files outside partial/ that the block device has received."""
    subprocess.run(["cp", "--sparse=always", "archive-disk.image", f"{snapshot_name}.image"], check=True)
    snapshot = WORK_DIRECTORY / snapshot_name
    snapshot.mkdir()
    subprocess.run(["mount", "-o", "loop", f"{snapshot_name}.image", snapshot], check=True)
    MOUNT_POINTS.append(snapshot)
    return {path.read_bytes() for path in snapshot.rglob("*") if path.is_file() and "partial" not in path.parts}


uploaded_contents: set[bytes] = set()
lost_paths = []
for index, path in enumerate(["day/trace.bin", "day/trace.bin", "day/trace.bin/part", "-a\tb/c\u201b\uff0f d", "line\nbreak"]):
    content, source = random.randbytes(200_000), Path("delivered")
    source.write_bytes(content)
    variables = {"RCLONE_CONFIG": os.devnull, "COURIER_DESTINATION": str(source), "COURIER_IS_CURRENT": "true", "COURIER_STATION": "north",
                 "COURIER_PATH": path, "COURIER_FILE_ID": str(index), "COURIER_SHA256": hashlib.sha256(content).hexdigest()}
    remote_name = "archive" if index < 4 else 'R&D "archive"'  # rclone reports this name with JSON escapes.
    subprocess.run(["sh", PACKAGING_DIRECTORY / "uplink/rclone-hook.sh", "move", pool / remote_name], env=os.environ | variables, check=True)
    assert not source.exists()
    uploaded_contents.add(content)
    if os.environ.get("CONTROL") == "1":
        subprocess.run(["sync", "--file-system", archive_disk], check=True)
    if not uploaded_contents <= read_durable_contents(f"snapshot-{index}"):
        lost_paths.append(path)
report_verdict(not lost_paths, f"a power cut would lose a file after the uploads of {lost_paths}")
