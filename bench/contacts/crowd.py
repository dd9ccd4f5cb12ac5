"""Connects many relays to a station with a backlog of incompressible files, for a limited time.

The station is restarted after acceptance. The last line is its peak RSS in MiB.
"""

import argparse
import os
import tempfile
import time
from pathlib import Path

from harness import PhaseMeter, limit_link_rate, open_fleet, write_random_files


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(total_mb=800, rate_mbit=800, cores=4)
    parser.add_argument("--relay-count", type=int, default=60)
    parser.add_argument("--file-bytes", type=int, default=40_000_000)
    parser.add_argument("--contact-s", type=float, default=20)


def run_benchmark(args: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as name:
        args.input_directory = Path(name) / "input"
        write_random_files(args.input_directory, args.total_mb * 10**6, args.file_bytes)
        with open_fleet(args) as (fleet, input_directory):
            cores = sorted(os.sched_getaffinity(0))
            station = fleet.add_node("station", "station").start(cores[: args.cores])
            relays = [fleet.add_node(f"relay{index}", "relay").start(cores[args.cores :] or cores) for index in range(args.relay_count)]
            station.run_cli("send", input_directory)
            print(f"peak RSS during acceptance: {station.get_peak_rss_mib()} MiB")
            station.stop()
            station.start(station.cores)
            limit_link_rate(args.rate_mbit)
            with PhaseMeter("station->relays", [station]) as meter:
                for relay in relays:
                    relay.connect_to(station)
                time.sleep(args.contact_s)
            contacts = station.get_contacts()
            meter.print_report(station.get_status()["totals"]["sent_payload_bytes"], f"over {len(contacts)} contacts")
            print(station.get_peak_rss_mib())
