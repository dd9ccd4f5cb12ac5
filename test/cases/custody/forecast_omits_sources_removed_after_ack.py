#!/usr/bin/env python3
"""The last report before a blackout still has a fill forecast that is four times too long.

Promise (docs/station.md#disk-space, K44): the forecast is the time until the station is full without acks, and includes the
watched files on the store's disk. CourierStationFillsUp counts down from the last report.
Steps: `remove_when = "delivered"`; 3 MB a day compress to 1 MB. Acks arrive for two days, and then a blackout begins.
Got: the forecast at the last contact omits the sources that the acks have removed. No later one reaches the base.
CONTROL=1: no ack arrives in the first two days. The case needs root.
"""
import os
import subprocess
from pathlib import Path

from custody_harness import DAY, IS_CONTROL, MB, MOUNT_POINTS, Node, advance_clocks, check_setup, report_verdict, run_contact, wait_until

os.mkdir("disk")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20M", "none", "disk"], check=True)
MOUNT_POINTS.append(Path("disk").resolve())
watched_directory = Path("disk/sds").resolve()
watched_directory.mkdir()
base = Node("base", "base", has_emulated_clock=True)
station = Node("station", "station", directory="disk/node", has_emulated_clock=True,
               config=f'[[watch]]\ndirectory = "{watched_directory}"\nsettle_time = "1s"\nremove_when = "delivered"')


def write_next_file(index: int) -> None:
    advance_clocks(DAY / 4)
    Path("disk/next").write_bytes(os.urandom(MB // 4) + bytes(MB // 2))
    os.rename("disk/next", watched_directory / f"file-{index:02}")
    check_setup(wait_until(lambda: advance_clocks(2) or any(file["state"] != "changing" for file in station.list_files(f"sds/file-{index:02}"))),
                f"the acceptance or refusal of file {index}")


for index in range(8):
    write_next_file(index)
    if not IS_CONTROL:
        run_contact(station, base)
forecast_days = station.get_status()["days_until_full"]
for index in range(8, 60):
    write_next_file(index)
    if station.get_status()["refused_files"]:
        break
actual_days = (index - 7) / 4
report_verdict(forecast_days - actual_days < 2, f"forecast at the start of the blackout: {forecast_days:.1f} days; first refusal after {actual_days} days")
