"""Offers real files to a station on an emulated hard disk, one directory after another, while relays come and go.

The last line is the content that was accepted and has left once, in MB/s. The disk's limit is about 45.
"""

import argparse
import os
import threading
import time

from disks import measure_phase
from hard_disk import HardDisk
from harness import count_bytes, limit_port_rates, list_files, open_fleet, run_contact
from windows import run_windows


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(total_mb=2500, large_file_mb=500, cores=8)
    parser.add_argument("--relay-count", type=int, default=18)
    parser.add_argument("--concurrent-contacts", type=int, default=6)
    parser.add_argument("--window-s", type=float, default=4)
    parser.add_argument("--duration-s", type=float, default=40)
    parser.add_argument("--link-mbit", type=int, default=400, help="rate of each relay's own link")


def run_benchmark(args: argparse.Namespace) -> None:
    with open_fleet(args) as (fleet, input_directory):
        disk, cores = HardDisk(fleet.directory / "station"), sorted(os.sched_getaffinity(0))
        try:
            os.rmdir(fleet.directory / "station/lost+found")
            station, base = fleet.add_node("station", "station").start(cores[: args.cores]), fleet.add_node("base", "base").start(cores)
            relays = [fleet.add_node(f"relay{index}", "relay").start(cores[args.cores :] or cores) for index in range(args.relay_count)]
            run_contact(relays[0], base)
            run_contact(relays[0], station)
            limit_port_rates([relay.port for relay in relays], args.link_mbit)
            has_ended = threading.Event()

            def send_directories() -> None:
                for directory in sorted(input_directory.iterdir()):
                    if not has_ended.is_set():
                        station.run_cli("send", directory)

            sender, start_time = threading.Thread(target=send_directories), time.monotonic()
            file_count = len(list_files(input_directory))
            with measure_phase("overload", [station], {"station": disk}, count_bytes(input_directory), file_count):
                sender.start()
                run_windows(args, station, relays, dials_relays=True)
                status, elapsed_s = station.get_status(), time.monotonic() - start_time
            has_ended.set()
            disk.is_delayed.value = 0
            sender.join()
            accepted_bytes, left_share = status["pending_bytes"] + status["saved_bytes"], 1 - status["exposed_bytes"] / status["pending_bytes"]
            print(
                f"    accepted {accepted_bytes / 1e6:.0f} MB, saved {status['saved_bytes'] / 1e6:.0f} MB, exposed {status['exposed_bytes'] / 1e6:.0f} MB, "
                f"sent {status['totals']['sent_payload_bytes'] / 1e6:.0f} MB"
            )
            print(f"{accepted_bytes * left_share / 1e6 / elapsed_s:.1f}")
        finally:
            disk.is_delayed.value = 0
            for node in fleet.nodes:
                node.stop()
            disk.close()
