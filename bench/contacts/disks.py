"""Runs each node on an emulated USB hard disk (see hard_disk.py), and counts the requests that reach the device.

The sources are on another disk, the link is unlimited by default, and JPEG is not recoded, so that the disk is the limit.
--policy exact-parity sends only parity. The last line is the base's delivery rate in MB of content per second.
"""

import argparse
import contextlib
import os
import time
from collections.abc import Iterator

from hard_disk import HardDisk
from harness import Node, PhaseMeter, count_bytes, limit_link_rate, list_files, open_fleet, split_cores, verify_copy, wait_until


@contextlib.contextmanager
def measure_phase(name: str, nodes: list[Node], disks: dict[str, HardDisk], byte_count: int, file_count: int) -> Iterator[PhaseMeter]:
    start_counters = {node.name: disks[node.name].get_counters() for node in nodes if node.name in disks}
    for node_name in start_counters:
        disks[node_name].is_delayed.value = 1
    with PhaseMeter(name, nodes) as meter:
        yield meter
    meter.print_report(byte_count)
    for node_name, start in start_counters.items():
        delta, gigabytes = {key: value - start[key] for key, value in disks[node_name].get_counters().items()}, byte_count / 1e9
        print(
            f"    {node_name} disk, per GB: {delta['read_count'] / gigabytes:.0f} reads of {delta['read_bytes'] / max(delta['read_count'], 1) / 1e3:.0f} kB, "
            f"{delta['write_count'] / gigabytes:.0f} writes of {delta['write_bytes'] / max(delta['write_count'], 1) / 1e3:.0f} kB, "
            f"{delta['seek_count'] / gigabytes:.0f} seeks, {delta['flush_count'] / gigabytes:.0f} flushes; "
            f"per file: {delta['seek_count'] / file_count:.2f} seeks, {delta['flush_count'] / file_count:.2f} flushes; "
            f"read {delta['read_bytes'] / byte_count:.2f} x, written {delta['write_bytes'] / byte_count:.2f} x; busy {delta['busy_s'] / meter.wall_s:.0%}"
        )


def restart_cold(node: Node, disk: HardDisk) -> None:
    disk.is_delayed.value = 0
    node.stop()
    disk.drop_cache()
    node.start(node.cores)


def wait_until_disk_idle(disk: HardDisk, idle_s: float) -> float:
    """Returns the time until the last request."""
    start_time = last_time = time.monotonic()
    while time.monotonic() - last_time < idle_s:
        before = disk.get_counters()
        time.sleep(0.25)
        after = disk.get_counters()
        if after["read_bytes"] + after["write_bytes"] - before["read_bytes"] - before["write_bytes"] > 200_000:
            last_time = time.monotonic()
    return last_time - start_time


def stage_pieces(relay: Node, base: Node, min_bytes: int) -> int:
    """Cuts a contact after min_bytes, and returns the payload that it has brought."""
    limit_link_rate(1000)
    relay.connect_to(base)
    wait_until(lambda: any(contact["received_payload_bytes"] >= min_bytes for contact in base.get_contacts()), interval_s=0.01)
    relay.disconnect_from(base)
    return int(base.get_status()["totals"]["received_payload_bytes"])


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(total_mb=1000)
    parser.add_argument("--fixed-size-bytes", type=int, default=0, help="size of every generated file")
    parser.add_argument("--relay-count", type=int, default=1, help="relays that are at the station together")
    parser.add_argument(
        "--staged-share", type=float, default=0, help="part of the payload that an earlier contact brings, and the base's page cache loses"
    )
    parser.add_argument("--read-ahead-kib", type=int, default=0, help="of the base's disk; default: the kernel's, which is often 128")
    parser.add_argument("--no-delivery", action="store_true", help="end before the base, with the station's sending rate as the last line")
    parser.add_argument(
        "--idle-s", type=float, default=0, help="after acceptance, wait until the station's disk has been idle for this long"
    )


def run_benchmark(args: argparse.Namespace) -> None:
    disks: dict[str, HardDisk] = {}
    with open_fleet(args, fixed_size_bytes=args.fixed_size_bytes) as (fleet, input_directory):
        try:
            content_bytes, file_count = count_bytes(input_directory), len(list_files(input_directory))
            first_cores, second_cores = split_cores(args.cores)
            for name in ("station", "relay", "base"):
                disks[name] = HardDisk(fleet.directory / name)
                os.rmdir(fleet.directory / name / "lost+found")
            station, base = fleet.add_node("station", "station").start(first_cores), fleet.add_node("base", "base").start(first_cores)
            relay = fleet.add_node("relay", "relay").start(second_cores)
            relays = [relay] + [fleet.add_node(f"relay{index}", "relay").start(second_cores) for index in range(1, args.relay_count)]
            with measure_phase("accept (per byte of content)", [station], disks, content_bytes, file_count):
                station.run_cli("send", input_directory)
            disks["station"].is_delayed.value = 0
            station.wait_until_idle()
            payload_bytes = content_bytes - station.get_status()["saved_bytes"]
            print(f"    {file_count} files, payload {payload_bytes / 1e6:.0f} MB")
            if args.idle_s:
                with measure_phase("idle station (per byte of payload)", [station], disks, payload_bytes, file_count):
                    print(f"the station's disk was active for {wait_until_disk_idle(disks['station'], args.idle_s):.1f} s")
            else:
                restart_cold(station, disks["station"])
            limit_link_rate(args.rate_mbit)
            with measure_phase("station->relay (per byte of one payload)", [station, relay], disks, payload_bytes, file_count) as meter:
                for receiver in relays:
                    station.connect_to(receiver)
                wait_until(lambda: all(receiver.is_done() for receiver in relays))
            sent_mb = station.get_status()["totals"]["sent_payload_bytes"] / 1e6
            print(f"    the station sent {sent_mb:.0f} MB at {sent_mb / meter.wall_s:.1f} MB/s")
            if args.no_delivery:
                print(f"{sent_mb / meter.wall_s:.1f}")
                return
            disks["station"].is_delayed.value = 0
            station.stop()
            restart_cold(relay, disks["relay"])
            for sender in relays:
                wait_until(lambda: not sender.get_contacts())
            if args.staged_share:
                payload_bytes -= stage_pieces(relay, base, int(args.staged_share * payload_bytes))
                restart_cold(base, disks["base"])
                limit_link_rate(args.rate_mbit)
            with (
                disks["base"].limit_read_ahead(args.read_ahead_kib),
                measure_phase("relay->base->ack (per byte of content)", [relay, base], disks, content_bytes, file_count) as meter,
            ):
                for sender in relays:
                    sender.connect_to(base)
                wait_until(lambda: base.is_done() or base.get_status()["totals"]["received_payload_bytes"] >= payload_bytes, interval_s=0.1)
                link_s = meter.get_elapsed_s()
                wait_until(base.is_done)
            print(f"    the payload had arrived at {link_s:.1f} s ({payload_bytes / 1e6 / link_s:.1f} MB/s)")
            verify_copy(input_directory, base.directory / "delivered/station" / input_directory.name)
            print(f"{content_bytes / 1e6 / meter.wall_s:.1f}")
        finally:
            for disk in disks.values():
                disk.is_delayed.value = 0
            for node in fleet.nodes:
                node.stop()
            for disk in disks.values():
                disk.close()
