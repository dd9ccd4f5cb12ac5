#!/usr/bin/env python3
"""Write a scenario that offers files faster than the hardware can pass them.

bytes  For `courier emulate --speed 300`. One station offers the first files of another scenario at once. Relays shuttle
       between it and the base, and the quotas keep the backlog within small disks.
limit  For `--speed 1`. Stations offer a steady load and a burst of small files, through gateways that are always connected.

Arguments are in real seconds, and in real bytes a second, at that speed.
"""

import argparse
import csv
import itertools
import random
from collections.abc import Iterable, Sequence
from pathlib import Path

BYTES_SPEED = 300  # so that a refused file is offered again after 2 s
Row = Sequence[object]


def write_table(path: Path, header: str, rows: Iterable[Row]) -> None:
    with path.open("w", newline="") as table:
        csv.writer(table).writerows(itertools.chain([header.split(",")], rows))


def write_scenario(directory: Path, nodes: list[Row], contacts: list[Row], files: list[Row]) -> None:
    directory.mkdir(parents=True)
    write_table(directory / "nodes.csv", "name,role,disk_bytes", nodes)
    write_table(directory / "contacts.csv", "start_s,end_s,node_a,node_b,mbit_s", contacts)
    write_table(directory / "files.csv", "time_s,station,path,size_bytes", files)


def make_contact(start_seconds: float, end_seconds: float, relay: str, peer: str, bytes_per_second: float, speed: float) -> Row:
    return round(start_seconds * speed), round(end_seconds * speed), relay, peer, bytes_per_second * 8 / 1e6 / speed


def write_bytes_scenario(arguments: argparse.Namespace) -> None:
    """Each relay spends a window at the station, travels for a quarter of one, and spends a window at the base.

    It also meets the base just before it returns, so that acks do not wait for a whole round of the relays.
    """
    files: list[Row] = []
    total_bytes = 0
    with (arguments.source_scenario / "files.csv").open(newline="") as table:
        for row in csv.DictReader(table):
            size_bytes = max(1, round(int(row["size_bytes"]) * arguments.size_factor))
            if total_bytes + size_bytes > arguments.total_bytes:
                break
            total_bytes += size_bytes
            files.append((0, "station", f"{row['station']}/{row['path']}", size_bytes))
    relays = [f"relay-{index}" for index in range(arguments.relays)]
    window_seconds, quota_bytes = arguments.window_seconds, int(arguments.quota_bytes)
    contacts: list[Row] = []
    for number in itertools.count():
        start_seconds = number * window_seconds / arguments.concurrent_contacts
        if start_seconds + 2.25 * window_seconds > arguments.seconds:
            break
        for peer, *offsets in ("base", -0.5, -0.25), ("station", 0, 1), ("base", 1.25, 2.25):
            arrival_seconds, departure_seconds = (start_seconds + offset * window_seconds for offset in offsets)
            if arrival_seconds >= 0:
                contacts.append(make_contact(arrival_seconds, departure_seconds, relays[number % len(relays)], peer, arguments.link_rate, BYTES_SPEED))
    nodes: list[Row] = [("base", "base", quota_bytes), ("station", "station", quota_bytes)]
    write_scenario(arguments.output_directory, nodes + [(name, "relay", quota_bytes) for name in relays], contacts, files)
    print(f"{len(files)} files, {total_bytes / 1e9:.2f} GB, {len(contacts)} contacts")


def write_limit_scenario(arguments: argparse.Namespace) -> None:
    """The steady load rises linearly to its peak at two thirds of the run, and ends there. The burst starts at half."""
    generator = random.Random(arguments.seed)
    stations = [f"station-{index}" for index in range(arguments.stations)]
    gateways = [f"gateway-{index}" for index in range(arguments.gateways)]
    weights = list(itertools.accumulate(min(generator.lognormvariate(0, 1.2), 20) for _ in stations))
    ramp_seconds = arguments.seconds * 2 / 3
    steady_count = round(arguments.peak_rate * ramp_seconds / 2 / arguments.file_bytes)
    offers = [(ramp_seconds * generator.random() ** 0.5, arguments.file_bytes) for _ in range(steady_count)]
    offers += [(arguments.seconds / 2 + generator.uniform(0, arguments.burst_seconds), arguments.burst_file_bytes) for _ in range(arguments.burst_files)]
    files: list[Row] = [
        (round(seconds, 3), generator.choices(stations, cum_weights=weights)[0], str(index), round(generator.expovariate(1 / mean_bytes)))
        for index, (seconds, mean_bytes) in enumerate(sorted(offers))
    ]
    pairs = [(gateway, "base") for gateway in gateways] + list(zip(itertools.cycle(gateways), stations))
    contacts = [make_contact(0, arguments.seconds + arguments.drain_seconds, gateway, peer, arguments.link_rate, 1) for gateway, peer in pairs]
    members = ["base", *(f"base-{number}" for number in range(2, arguments.base_members + 1))]
    roles = [*((name, "base") for name in members), *((name, "station") for name in stations), *((name, "relay") for name in gateways)]
    write_scenario(arguments.output_directory, [(*role, int(arguments.quota_bytes)) for role in roles], contacts, files)
    print(f"{len(files)} files, {len(contacts)} contacts")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    questions = parser.add_subparsers(required=True)
    for_bytes, for_limit = (questions.add_parser(name, formatter_class=argparse.ArgumentDefaultsHelpFormatter) for name in ("bytes", "limit"))
    for_bytes.add_argument("source_scenario", type=Path, help="a generated scenario, for the sizes of its files")
    for_bytes.add_argument("--total-bytes", type=float, default=400e9, help="of all files")
    for_bytes.add_argument("--size-factor", type=float, default=1, help="multiplies each file's size")
    for_bytes.add_argument("--relays", type=int, default=60, help="the number of relays")
    for_bytes.add_argument("--concurrent-contacts", type=int, default=3, help="at the station, and at the base")
    for_bytes.add_argument("--window-seconds", type=float, default=36, help="the length of a contact")
    for_bytes.set_defaults(write=write_bytes_scenario, seconds=10_000, link_rate=50e6, quota_bytes=12e9)
    for_limit.add_argument("--stations", type=int, default=500, help="the number of stations")
    for_limit.add_argument("--gateways", type=int, default=16, help="the number of gateways")
    for_limit.add_argument("--base-members", type=int, default=1, help="the size of the base group")
    for_limit.add_argument("--peak-rate", type=float, default=700e6, help="of the steady load; 30 TB a day is 347e6")
    for_limit.add_argument("--file-bytes", type=float, default=30e6, help="the mean size in the steady load")
    for_limit.add_argument("--burst-files", type=int, default=1_000_000, help="the number of files in the burst")
    for_limit.add_argument("--burst-file-bytes", type=float, default=2000, help="their mean size")
    for_limit.add_argument("--burst-seconds", type=float, default=60, help="the length of the burst")
    for_limit.add_argument("--drain-seconds", type=float, default=0, help="for which the contacts outlast --seconds")
    for_limit.add_argument("--seed", type=int, default=1, help="of the times, sizes and stations")
    for_limit.set_defaults(write=write_limit_scenario, seconds=480, link_rate=125e6, quota_bytes=2e9)
    for question in for_bytes, for_limit:
        question.add_argument("output_directory", type=Path)
        question.add_argument("--seconds", type=float, default=question.get_default("seconds"), help="the length of the run")
        question.add_argument("--link-rate", type=float, default=question.get_default("link_rate"), help="of each contact")
        question.add_argument("--quota-bytes", type=float, default=question.get_default("quota_bytes"), help="of each node")
    arguments = parser.parse_args()
    if arguments.write is write_bytes_scenario and arguments.relays < 3 * arguments.concurrent_contacts:
        parser.error(f"--relays is {arguments.relays}, expected at least 3 times --concurrent-contacts")
    arguments.write(arguments)


if __name__ == "__main__":
    main()
