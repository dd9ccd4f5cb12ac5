"""Cuts short, overlapping contacts at a station whose large, incompressible files are on an emulated hard disk.

No base takes part, so the later contacts get parity or resume cut pieces. The last line is the station's rate in MB/s.
"""

import argparse
import itertools
import os
import shutil
import tempfile
import time
from pathlib import Path

from disks import measure_phase, restart_cold
from hard_disk import HardDisk
from harness import Node, limit_link_rate, open_fleet, write_random_files


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(total_mb=1500, cores=4)
    parser.add_argument("--file-bytes", type=int, default=1_500_000_000)
    parser.add_argument("--relay-count", type=int, default=18)
    parser.add_argument("--concurrent-contacts", type=int, default=6)
    parser.add_argument("--window-s", type=float, default=4)
    parser.add_argument("--duration-s", type=float, default=40)


def run_windows(args: argparse.Namespace, station: Node, relays: list[Node], dials_relays: bool = False) -> list[int]:
    """Returns the payload of each contact."""
    connected: list[Node] = []
    contact_bytes, start_time = [], time.monotonic()
    for number, relay in enumerate(itertools.cycle(relays)):
        arrival_s = number * args.window_s / args.concurrent_contacts
        if arrival_s > args.duration_s:
            break
        time.sleep(max(start_time + arrival_s - time.monotonic(), 0))
        if len(connected) == args.concurrent_contacts:
            leaving = connected.pop(0)
            contact_bytes.append(sum(contact["received_payload_bytes"] for contact in leaving.get_contacts()))
            leaving.call_api("disconnect", station.name)
        if dials_relays:
            station.connect_to(relay)
        else:
            relay.connect_to(station)
        connected.append(relay)
    return contact_bytes


def run_benchmark(args: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as name:
        args.input_directory = Path(name) / "input"
        write_random_files(args.input_directory, args.total_mb * 10**6, args.file_bytes)
        with open_fleet(args) as (fleet, input_directory):
            disk, cores = HardDisk(fleet.directory / "station"), sorted(os.sched_getaffinity(0))
            try:
                os.rmdir(fleet.directory / "station/lost+found")
                station = fleet.add_node("station", "station").start(cores[: args.cores])
                relays = [fleet.add_node(f"relay{index}", "relay").start(cores[args.cores :] or cores) for index in range(args.relay_count)]
                station.run_cli("send", input_directory)
                shutil.rmtree(input_directory)
                restart_cold(station, disk)
                limit_link_rate(args.rate_mbit)
                with measure_phase("windows (per byte of the backlog)", [station], {"station": disk}, args.total_mb * 10**6, 1) as meter:
                    contact_bytes = run_windows(args, station, relays)
                received_bytes = sum(relay.get_status()["totals"]["received_payload_bytes"] for relay in relays)
                print(
                    f"    {contact_bytes.count(0)} of {len(contact_bytes)} contacts carried nothing; {received_bytes / 1e6:.0f} MB arrived"
                )
                print(f"    {disk.get_counters()['busy_s'] / meter.wall_s:.0%} busy")
                print(f"{received_bytes / 1e6 / meter.wall_s:.1f}")
            finally:
                disk.is_delayed.value = 0
                for node in fleet.nodes:
                    node.stop()
                disk.close()
