"""Offers a burst of real files to a station while relays come and go, so that it compresses, accepts and sends at once.

The last line is the station's peak RSS in MiB.
"""

import argparse
import os
import subprocess

from harness import PhaseMeter, limit_link_rate, open_fleet, run_contact
from mix import write_mix
from windows import run_windows


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(total_mb=2000, large_file_mb=400, cores=8, rate_mbit=1200)
    parser.add_argument("--relay-count", type=int, default=60)
    parser.add_argument("--concurrent-contacts", type=int, default=6)
    parser.add_argument("--window-s", type=float, default=4)
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--small-file-count", type=int, default=200, help="files of 1.5 MB that are sent beside the mix")


def run_benchmark(args: argparse.Namespace) -> None:
    with open_fleet(args) as (fleet, input_directory):
        small_directory = fleet.directory / "small"
        write_mix(args.data_directory, small_directory, args.small_file_count * 3 // 2, fixed_size_bytes=1_500_000, seed=args.seed)
        cores = sorted(os.sched_getaffinity(0))
        station, base = fleet.add_node("station", "station"), fleet.add_node("base", "base")
        with open(station.directory / "courier.toml", "a") as config_file:  # A station that is half full compresses at once.
            config_file.write(f'quota = "{args.total_mb * 3 // 2}MB"\n')
        station.start(cores[: args.cores])
        relays = [fleet.add_node(f"relay{index}", "relay").start(cores[args.cores :] or cores) for index in range(args.relay_count)]
        run_contact(relays[0], base.start(cores))
        run_contact(relays[0], station)
        base.stop()
        limit_link_rate(args.rate_mbit)
        with PhaseMeter("burst", [station]) as meter:
            command = [args.binary, "send", "-d", station.directory]
            senders = [subprocess.Popen([*command, path], stdout=subprocess.DEVNULL) for path in (input_directory, small_directory)]
            run_windows(args, station, relays)
            if any([sender.wait() for sender in senders]):
                raise SystemExit("send failed")
        status = station.get_status()
        meter.print_report(status["totals"]["sent_payload_bytes"], f"sent; compression has saved {status['saved_bytes'] / 1e6:.0f} MB")
        print(station.get_peak_rss_mib())
