"""Connects relays without files to each other, and measures the cost of their gossip.

The last line is the CPU seconds of all relays from the first contact until the traffic has fallen to that of the heartbeats.
"""

import argparse
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from first_copy import sum_cpu_seconds
from harness import Fleet, run_contact
from peers import read_link_bytes

SAMPLE_INTERVAL_S = 3
MAX_IDLE_BYTES_PER_CONTACT_S = 500


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--relay-count", type=int, default=32)
    parser.add_argument("--timeout-s", type=float, default=120)


def measure_mesh(fleet: Fleet, args: argparse.Namespace) -> None:
    cores = sorted(os.sched_getaffinity(0))
    station, base = fleet.add_node("station", "station").start(cores), fleet.add_node("base", "base").start(cores)
    relays = [fleet.add_node(f"relay{index}", "relay") for index in range(args.relay_count)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda relay: relay.start(cores), relays))
        run_contact(relays[0], base)
        run_contact(relays[0], station)

        def connect_to_later_relays(index: int) -> None:
            for listener in relays[index + 1 :]:
                relays[index].connect_to(listener)

        start_time, start_bytes, start_cpu_s = time.monotonic(), read_link_bytes(), sum_cpu_seconds(relays)
        list(pool.map(connect_to_later_relays, range(len(relays))))
    max_idle_bytes = len(relays) * (len(relays) - 1) // 2 * MAX_IDLE_BYTES_PER_CONTACT_S * SAMPLE_INTERVAL_S
    while True:
        previous_bytes, previous_cpu_s = read_link_bytes(), sum_cpu_seconds(relays)
        time.sleep(SAMPLE_INTERVAL_S)
        elapsed_s, link_bytes, cpu_s = time.monotonic() - start_time, read_link_bytes(), sum_cpu_seconds(relays)
        if link_bytes - previous_bytes <= max_idle_bytes or elapsed_s > args.timeout_s:
            break
    print(
        f"{(link_bytes - start_bytes) / 1e6:.0f} MB in {elapsed_s:.0f} s, peak RSS {max(relay.get_peak_rss_mib() for relay in relays)} MiB; "
        f"last sample {(link_bytes - previous_bytes) / 1e6 / SAMPLE_INTERVAL_S:.2f} MB/s, {(cpu_s - previous_cpu_s) / SAMPLE_INTERVAL_S:.2f} cores"
    )
    print(f"{cpu_s - start_cpu_s:.1f}")


def run_benchmark(args: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as name:
        fleet = Fleet(args.binary, Path(name), args.policy)
        try:
            measure_mesh(fleet, args)
        finally:
            for node in fleet.nodes:
                node.stop()
