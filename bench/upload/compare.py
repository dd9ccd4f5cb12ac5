#!/usr/bin/env python3
"""usage: link MBIT_PER_S ROUND_TRIP_MS compare.py BINARY s3|sftp FILE_COUNT SIZE_BYTES [RCLONE_FILE_COUNT]

Uploads one backlog with the built-in uploader, and then its first RCLONE_FILE_COUNT files with 'rclone copy --transfers 16'.
Each time runs from the start of the process, so it includes the logins, which the rate of the middle 60% of the bytes does not.
Both results are downloaded and compared.
"""

import signal
import subprocess
import sys
import time

from servers import WORK_DIRECTORY, run_far_rclone, start_openssh, start_seaweedfs
from scale_harness import Node, measure_contact, measure_seconds, print_figures

file_count, size_bytes = int(sys.argv[3]), int(sys.argv[4])
rclone_file_count = int(sys.argv[5]) if sys.argv[5:] else file_count
upload_table, remote, _ = start_seaweedfs() if sys.argv[2] == "s3" else start_openssh()
base, station = Node("base", "base", 'delivery_hook = ["true"]'), Node("station", "station")
settings_path, delivered = base.directory / "courier.toml", base.directory / "delivered"
base.start_daemon()  # A base that has had a hook keeps the backlog for the next one.
base.stop_daemon(signal.SIGTERM)
settings_path.write_text(settings_path.read_text().replace('\ndelivery_hook = ["true"]', ""))
for node in (base, station):
    node.start_daemon()
station.send_files(file_count, size_bytes)
measure_contact("delivery", station, base, 3000)
base.stop_daemon(signal.SIGTERM)
station.destroy_node()
settings_path.write_text(settings_path.read_text() + upload_table)


def print_result(label: str, count: int, seconds: float, *check_arguments: object, **figures: float) -> None:
    if (check := run_far_rclone("check", "--download", "--checkers=4", *check_arguments)).returncode != 0:
        sys.exit(f"the upload of {label} differs: {check.stderr[-2000:]!r}")
    print_figures(label, files=count, seconds=seconds, files_per_s=count / seconds, mbit_per_s=count * size_bytes * 8e-6 / seconds, **figures)


start = time.monotonic()
base.start_daemon()
times_by_backlog_bytes: dict[int, float] = {}
while (status := base.get_local_status()).get("unarchived_files"):
    if 0.2 <= status["upload"]["backlog_bytes"] / (file_count * size_bytes) <= 0.8:
        times_by_backlog_bytes.setdefault(status["upload"]["backlog_bytes"], time.monotonic())
    time.sleep(0.1)
seconds, figures = time.monotonic() - start, {"cpu_s": base.read_cpu_seconds(), "peak_mib": base.read_peak_mib()}
if len(times_by_backlog_bytes) > 2:
    most_bytes, least_bytes = max(times_by_backlog_bytes), min(times_by_backlog_bytes)
    figures["middle_mbit_per_s"] = (most_bytes - least_bytes) * 8e-6 / (times_by_backlog_bytes[least_bytes] - times_by_backlog_bytes[most_bytes])
print_result("courier", file_count, seconds, delivered, remote + "/files", **figures)
base.stop_daemon()
run_far_rclone("purge", remote)
if rclone_file_count > 0:
    for path in sorted(path for path in delivered.rglob("*") if path.is_file())[rclone_file_count:]:
        path.unlink()
    seconds = measure_seconds(lambda: subprocess.run(["rclone", "copy", "--quiet", "--transfers", "16", delivered, remote + "-rclone"], check=True))
    print_result("rclone", rclone_file_count, seconds, delivered, remote + "-rclone")
