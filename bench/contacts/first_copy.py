"""Connects a convoy to the station, until one complete copy of the backlog has left with it.

--rate-mbit is shared by all contacts, and --link-mbit limits each relay alone. The last line is the time divided by the least time.
"""

import argparse
import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Node, count_bytes, limit_link_rate, limit_port_rates, open_fleet, read_cpu_seconds, run_contact
from peers import read_link_bytes


def count_sent_bytes(node: Node) -> int:
    return int(node.get_status()["totals"]["sent_payload_bytes"])


def sum_cpu_seconds(nodes: list[Node]) -> float:
    return sum(sum(read_cpu_seconds(node.get_process_id())) for node in nodes)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(total_mb=1000, rate_mbit=400)
    parser.add_argument("--relay-count", type=int, default=4)
    parser.add_argument("--mesh", action="store_true", help="the relays also connect to each other, as with discovery")
    parser.add_argument("--link-mbit", type=int, default=0, help="rate of each relay's own link, in place of --rate-mbit")
    parser.add_argument("--no-recoding", action="store_true")
    parser.add_argument("--timeout-s", type=float, default=120)


def run_benchmark(args: argparse.Namespace) -> None:
    with open_fleet(args) as (fleet, input_directory), ThreadPoolExecutor(16) as pool:
        cores = sorted(os.sched_getaffinity(0))
        station_cores, relay_cores = cores[: args.cores], cores[args.cores :] or cores
        station, base = fleet.add_node("station", "station").start(station_cores), fleet.add_node("base", "base").start(station_cores)
        relays = [fleet.add_node(f"relay{index}", "relay") for index in range(args.relay_count)]
        list(pool.map(lambda relay: relay.start(relay_cores), relays))
        if not args.no_recoding:
            run_contact(relays[0], base)
            run_contact(relays[0], station)
        station.run_cli("send", input_directory)
        station.wait_until_idle()
        payload_bytes = count_bytes(input_directory) - station.get_status()["saved_bytes"]
        for dialer, listener in itertools.combinations(relays, 2) if args.mesh else []:
            dialer.connect_to(listener)
        relays[-1].wait_until_idle(0.04 + 0.002 * len(relays))  # Each open contact has heartbeats.

        if args.link_mbit:
            limit_port_rates([relay.port for relay in relays], args.link_mbit)
        else:
            limit_link_rate(args.rate_mbit)
        least_s = payload_bytes * 8e-6 / (args.link_mbit * len(relays) or args.rate_mbit)
        start_time, start_link_bytes, start_cpu_s = time.monotonic(), read_link_bytes(), sum_cpu_seconds(relays)
        for relay in relays:
            pool.submit(station.open_client().connect_to, relay)
        while (exposed_bytes := station.get_status()["exposed_bytes"]) > 0 and time.monotonic() - start_time < args.timeout_s:
            time.sleep(0.1)
        elapsed_s, sent_bytes = time.monotonic() - start_time, count_sent_bytes(station)
        link_bytes, relay_cpu_s = read_link_bytes() - start_link_bytes, sum_cpu_seconds(relays) - start_cpu_s
        copied_bytes = sum(pool.map(count_sent_bytes, relays))
        print(
            f"payload {payload_bytes / 1e6:.0f} MB, exposed {exposed_bytes / 1e6:.0f} MB after {elapsed_s:.1f} s, least {least_s:.1f} s; "
            f"the station sent {sent_bytes / 1e6:.0f} MB, {sent_bytes / payload_bytes * least_s / elapsed_s:.0%} of the capacity, "
            f"and peaked at {station.get_peak_rss_mib()} MiB; between relays {copied_bytes / 1e6:.0f} MB; "
            f"other bytes {(link_bytes - sent_bytes - copied_bytes) / 1e6:.0f} MB; the relays took {relay_cpu_s:.0f} CPU s"
        )
        print(f"{elapsed_s / least_s:.2f}")
