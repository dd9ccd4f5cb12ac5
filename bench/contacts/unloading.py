"""Lets many relays arrive at the base at once, each with the files of its own station.

--rate-mbit is shared by all contacts, and --link-mbit limits each relay alone. The last line is the typical relay's wait divided by the last one's.
"""

import argparse
import hashlib
import os
import random
import shutil
import signal
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Fleet, Node, PhaseMeter, limit_link_rate, limit_port_rates, remove_node, run_command, run_contact, wait_until
from mix import draw_lognormal

DIAL_DURATION_S = 2
# A contact that times out is not dialed again, so its files never arrive.
DELIVERY_TIMEOUT_S = 120


def send_signal(nodes: list[Node], signal_number: int) -> None:
    for node in nodes:
        os.kill(node.get_process_id(), signal_number)


def load_relay(relay: Node, station: Node, file_sizes: list[int], cores: list[int]) -> None:
    input_directory = station.directory.with_suffix(".input")
    input_directory.mkdir()
    with station.directory.with_suffix(".sha256").open("w") as digests:
        for index, size_bytes in enumerate(file_sizes):
            content = os.urandom(size_bytes)
            (input_directory / f"x{index:07d}").write_bytes(content)
            print(f"{hashlib.sha256(content).hexdigest()}  x{index:07d}", file=digests)
    station.start(cores).run_cli("send", input_directory)
    run_contact(relay.start(cores), station)
    remove_node(station)
    shutil.rmtree(input_directory)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--relay-count", type=int, default=240)
    parser.add_argument("--file-count", type=int, default=3, help="files per relay")
    parser.add_argument("--file-bytes", type=int, default=3_700_000)
    parser.add_argument("--base-directory", type=Path, help="keep the base below this directory instead of TMPDIR, and leave it there")
    parser.add_argument("--uneven", action="store_true", help="every tenth relay has five times the files")
    parser.add_argument("--sigma", type=float, default=0, help="makes --file-count and --file-bytes the means of log-normal values")
    parser.add_argument("--link-mbit", type=int, default=0, help="rate of each relay's own link, in place of --rate-mbit")
    parser.add_argument("--stalled-count", type=int, default=0, help="relays that freeze as soon as they send; they are not measured")


def run_benchmark(args: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as name, ThreadPoolExecutor(24) as pool:
        fleet = Fleet(args.binary, Path(name), args.policy)
        try:
            measure_unloading(args, fleet, pool)
        finally:
            list(pool.map(Node.stop, fleet.nodes))


def measure_unloading(args: argparse.Namespace, fleet: Fleet, pool: ThreadPoolExecutor) -> None:
    cores = sorted(os.sched_getaffinity(0))
    if args.base_directory:
        (fleet.directory / "base").symlink_to(tempfile.mkdtemp(dir=args.base_directory.resolve()))
    base, relay_cores = fleet.add_node("base", "base").start(cores[: args.cores]), cores[args.cores :] or cores
    relays = [fleet.add_node(f"relay{index}", "relay") for index in range(args.relay_count)]
    stations = [fleet.add_node(f"station{index}", "station") for index in range(args.relay_count)]
    rng = random.Random(args.seed)
    file_counts = [draw_lognormal(rng, args.file_count, args.sigma) * (5 if args.uneven and index % 10 == 0 else 1) for index in range(args.relay_count)]
    file_sizes = [[draw_lognormal(rng, args.file_bytes, args.sigma) for _ in range(count)] for count in file_counts]
    list(pool.map(lambda relay, station, sizes: load_relay(relay, station, sizes, relay_cores), relays, stations, file_sizes))
    if args.link_mbit:
        limit_port_rates([relay.port for relay in relays], args.link_mbit)
    else:
        limit_link_rate(args.rate_mbit)

    def locate_delivered(station: Node) -> Path:
        return base.directory / "delivered" / station.name / f"{station.name}.input"

    def count_delivered(station: Node) -> int:
        return len(os.listdir(locate_delivered(station))) if locate_delivered(station).exists() else 0

    def verify_delivered(station: Node) -> float:
        """Returns the time of the last delivery."""
        run_command("sha256sum", "--check", "--quiet", station.directory.with_suffix(".sha256"), cwd=locate_delivered(station))
        return locate_delivered(station).stat().st_mtime

    stalled, arriving = relays[: args.stalled_count], relays[args.stalled_count :]
    measured = list(zip(stations, file_counts))[args.stalled_count :]
    try:
        for relay in stalled:
            base.connect_to(relay)
            wait_until(lambda: any(contact["sent_payload_bytes"] for contact in relay.get_contacts()), 10, 0.001)  # noqa: B023
            send_signal([relay], signal.SIGSTOP)
        send_signal(arriving, signal.SIGSTOP)  # so that all handshakes begin at once
        with ThreadPoolExecutor(len(arriving)) as dialers:
            dials = [dialers.submit(base.open_client().connect_to, relay) for relay in arriving]
            time.sleep(DIAL_DURATION_S)
            with PhaseMeter("unloading", [base]) as meter:
                start_time = time.time()
                send_signal(arriving, signal.SIGCONT)
                for dial in dials:
                    dial.result()
                for station, file_count in measured:
                    wait_until(lambda: count_delivered(station) == file_count, DELIVERY_TIMEOUT_S)  # noqa: B023
    finally:
        send_signal(relays, signal.SIGCONT)
    waits_s = [end_time - start_time for end_time in pool.map(verify_delivered, [station for station, _ in measured])]
    deciles = statistics.quantiles(waits_s, n=10)
    meter.print_report(sum(map(sum, file_sizes[args.stalled_count :])))
    print(f"    {sum(count for _, count in measured)} files, at most {max(file_counts)} on one relay")
    print(f"    1%, 10%, half and 99% of the bytes had arrived after {', '.join(f'{meter.find_link_time_s(share):.1f}' for share in (0.01, 0.1, 0.5, 0.99))} s")
    print(f"    10%, half, 90% and all relays were delivered after {deciles[0]:.1f}, {deciles[4]:.1f}, {deciles[8]:.1f} and {max(waits_s):.1f} s")
    print(f"{deciles[4] / max(waits_s):.2f}")
