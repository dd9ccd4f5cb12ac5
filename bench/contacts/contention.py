"""Measures a contact that drains an accepted backlog, first at an idle station and then while it accepts real files.

The last line is the second rate in percent of the first.
"""

import argparse
import shutil
import subprocess
import time

from harness import (
    Node,
    PhaseMeter,
    limit_link_rate,
    open_fleet,
    run_contact,
    split_cores,
    wait_until,
    write_random_files,
)


def measure_rate(name: str, station: Node, relay: Node, duration_s: float) -> float:
    start_bytes = relay.get_status()["totals"]["received_payload_bytes"]
    with PhaseMeter(name, [station, relay]) as meter:
        relay.connect_to(station)
        wait_until(lambda: meter.get_elapsed_s() > duration_s or relay.is_done())
    received_bytes = relay.get_status()["totals"]["received_payload_bytes"] - start_bytes
    meter.print_report(received_bytes)
    relay.disconnect_from(station)
    return received_bytes / meter.wall_s


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(total_mb=1000)
    parser.add_argument("--backlog-mb", type=int, default=1600)
    parser.add_argument("--contact-s", type=float, default=10)
    parser.set_defaults(rate_mbit=400)


def run_benchmark(args: argparse.Namespace) -> None:
    with open_fleet(args) as (fleet, input_directory):
        station_cores, relay_cores = split_cores(args.cores)
        station, base = fleet.add_node("station", "station").start(station_cores), fleet.add_node("base", "base").start(station_cores)
        relay = fleet.add_node("relay", "relay").start(relay_cores)
        run_contact(relay, base)
        run_contact(relay, station)
        base.stop()
        write_random_files(fleet.directory / "backlog", args.backlog_mb * 10**6, 40 * 10**6)
        station.run_cli("send", fleet.directory / "backlog")
        shutil.rmtree(fleet.directory / "backlog")
        limit_link_rate(args.rate_mbit)
        idle_rate = measure_rate("idle station", station, relay, args.contact_s)
        sender = subprocess.Popen(
            [args.binary, "send", "-d", station.directory, input_directory], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        time.sleep(1)
        busy_rate = measure_rate("accepting station", station, relay, args.contact_s)
        sender.terminate()
        sender.wait()
        print(f"{100 * busy_rate / idle_rate:.0f}")
