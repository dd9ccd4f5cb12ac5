#!/usr/bin/env python3
"""A station on exFAT does not notice the runbook's restore, and confirms a revert that it never sends. Needs root and exfat-fuse.

Steps: the node directory is on exFAT. Version A is delivered, and the stopped station is copied with `cp -a`. Version B is
delivered. The station is restored by the runbook, and A is sent again with its old modification time.

Expected: a restored station answers neither `send` nor `wait --until delivered` from its old store (C5, U8), and A takes the path.
Got: `recover` prints `done`, `send` prints the old ID as delivered, and the base keeps B for good.
CONTROL=1: the node directory is on the file system of the temporary directory.
"""
import json
import os
import subprocess

from operator_harness import (IS_CONTROL, MOUNT_POINTS, SOURCE_DIRECTORY, WORK_DIRECTORY, Node, generate_content, read_file, report_verdict,
                              require_condition, wait_until, write_source)

disk = WORK_DIRECTORY / "disk"
disk.mkdir()
if not IS_CONTROL:
    with open("image", "wb") as image:
        image.truncate(400 << 20)
    subprocess.run(["mkfs.exfat", "image"], check=True, capture_output=True)
    subprocess.run(["mount", "-t", "exfat-fuse", "-o", "loop", "image", disk], check=True, capture_output=True)
    MOUNT_POINTS.append(disk)
base, station, truck = Node("base", "base"), Node("station", "station", is_started=False), Node("truck", "relay")
subprocess.run(["cp", "-r", station.directory, disk / "node"], check=True)
station.directory = disk / "node"
station.start_daemon()
destination = base.directory / "delivered/station/calibration"


def send_version(content: bytes, modification_time: int) -> str:
    source = write_source("calibration", content)
    os.utime(source, (modification_time, modification_time))
    file = json.loads(station.run_command("send", "--json", "--root", SOURCE_DIRECTORY, source).stdout)
    print("send:", file["id"], file["state"])
    truck.visit_nodes(station, base, station)
    return file["id"]


first_content, second_content = generate_content(), generate_content()
first_id = send_version(first_content, 1_700_000_000)
station.stop_daemon()
subprocess.run(["cp", "-a", station.directory, "backup"], check=True)
station.start_daemon()
send_version(second_content, 1_700_000_100)
require_condition(lambda: read_file(destination) == second_content, "version B is delivered", 10)
station.restore_backup("backup")
station.run_recover()
revert_id = send_version(first_content, 1_700_000_000)
truck.visit_nodes(base, station, base)
wait_code = station.run_command("wait", "--until", "delivered", "--timeout", "3s", check=False).returncode
station.run_recover()
is_reverted = wait_until(lambda: read_file(destination) == first_content, 3)
report_verdict(is_reverted, f"the path has version {'A' if is_reverted else 'B'}; send reused the ID: {revert_id == first_id}; wait exits {wait_code}")
