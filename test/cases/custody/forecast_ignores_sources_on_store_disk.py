#!/usr/bin/env python3
"""A station whose instrument writes to the store's disk refuses files one day after a forecast of over 3 days.

Promise: CourierStationFillsUp fires for a station that is full within 2 days (K44), and `status` shows the days until it is
full (docs/runbook.md#long-blackout).
Steps: a watched directory shares a disk with the store, and the default quota exceeds that disk. During a blackout, the instrument
writes 3 MB a day that compress to 1 MB. The case reads courier_time_until_full_seconds every 6 hours until a file is refused.
Got: the forecast is about 4 times too long, so the alert gives hours of notice.
Cause: station.Service.AddStatus divides the free disk space by the compressed intake alone. The sources stay on that disk
without acks, and take most of it.
CONTROL=1: the watched directory is on another disk. The case needs root.
"""
import os
import re
import subprocess
import urllib.request
from pathlib import Path

from custody_harness import DAY, IS_CONTROL, MB, MOUNT_POINTS, Node, advance_clocks, check_setup, report_verdict, wait_until


def read_forecast_days(node: Node) -> float:
    metrics = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(node.get_status()["status_url"] + "metrics").read().decode()
    return round(float(re.findall(r"^courier_time_until_full_seconds\S* (.*)", metrics, re.MULTILINE)[0]) / DAY, 1)


os.mkdir("disk")
subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={4 if IS_CONTROL else 16}M", "none", "disk"], check=True)
MOUNT_POINTS.append(Path("disk").resolve())
watched_directory = Path("sds" if IS_CONTROL else "disk/sds").resolve()
watched_directory.mkdir()
station = Node("station", "station", directory="disk/node", has_emulated_clock=True, starts=False,
               config=f'[[watch]]\ndirectory = "{watched_directory}"\nsettle_time = "1s"\nremove_when = "delivered"')
station.start_daemon("--status-listen", "127.0.0.1:0")
forecast_days: list[float] = []
earlier_warnings: set[str] = set()
for index in range(40):
    (watched_directory / "file.tmp").write_bytes(os.urandom(MB // 4) + bytes(MB // 2))
    (watched_directory / "file.tmp").rename(watched_directory / f"file-{index:02}")
    check_setup(wait_until(lambda: advance_clocks(2) or any(file["state"] != "changing" for file in station.list_files(f"sds/file-{index:02}"))),
                f"the acceptance or refusal of file {index}")
    if station.get_status()["refused_files"]:
        break
    forecast_days.append(read_forecast_days(station))
    earlier_warnings.update(station.list_warnings())
    advance_clocks(DAY / 4)
check_setup(station.get_status()["refused_files"], "a refusal within 10 days")
report_verdict(forecast_days[-4] < 2, f"forecasts in days, every 6 hours until the refusal: {forecast_days}; warnings before it: {sorted(earlier_warnings)}")
