"""Times acceptance, station to relay, relay to relay, and relay to base with the ack, on real content.

The last line is the base's delivery rate in MB of file content per second.
"""

import argparse
import os
import time

from harness import (
    Node,
    PhaseMeter,
    count_bytes,
    limit_link_rate,
    list_files,
    open_fleet,
    remove_node,
    run_contact,
    split_cores,
    transfer_pieces,
    verify_copy,
)


def deliver_pieces(relay: Node, base: Node, content_bytes: int, file_count: int) -> float:
    samples = []
    ack_estimates: dict[int, int] = {}
    with PhaseMeter("relay->base->ack", [relay, base]) as meter:
        relay.connect_to(base)
        while True:
            base_status, relay_status = base.get_status(), relay.get_status()
            if relay_status["departure"].get("unloaded"):
                ack_estimates[int(meter.get_elapsed_s())] = relay_status["departure"].get("remaining_s", 0)
            samples.append(
                (
                    meter.get_elapsed_s(),
                    base_status["totals"]["received_payload_bytes"],
                    base_status["delivered_files"],
                    relay_status["pending_bytes"],
                )
            )
            if base_status["delivered_files"] == file_count and relay_status["pending_files"] == 0 and relay.is_done():
                break
            time.sleep(0.1)
    payload_bytes, pending_bytes = samples[-1][1], samples[0][3]
    link_end = next(sample for sample in samples if sample[1] == payload_bytes)
    meter.print_report(content_bytes, "of content")
    ack_times = [next(s[0] for s in samples if s[3] <= pending_bytes * (1 - fraction)) for fraction in (0.25, 0.5, 0.75, 1)]
    print(
        f"    last of {payload_bytes / 1e6:.0f} MB arrived at {link_end[0]:.1f} s, when {1 - link_end[3] / pending_bytes:.0%} of the payload was acked on the relay; "
        f"25/50/75/100% acked at {'/'.join(f'{t:.1f}' for t in ack_times)} s; link idle for the last {meter.wall_s - link_end[0]:.1f} s"
    )
    if ack_estimates:
        pairs = [f"{estimate_s}/{meter.wall_s - time_s:.0f}" for time_s, estimate_s in ack_estimates.items()]
        print(f"    announced/actual seconds until the last ack: {' '.join(pairs[:: len(pairs) // 12 + 1])}")
    return meter.wall_s


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(total_mb=4500, large_file_mb=1000)
    parser.add_argument("--base-cores", type=int, default=0, help="default: --cores")
    parser.add_argument("--no-recoding", action="store_true", help="omit the first trip, so that the station does not recode JPEG")
    parser.add_argument("--base-rate-mbit", type=int, default=400, help="rate of the last hop; --rate-mbit applies to the others")
    parser.add_argument(
        "--accept-cores",
        type=int,
        default=0,
        help="default: --cores. With enough cores a burst is recoded completely, as a steady intake is",
    )
    parser.add_argument("--base-binary", help="default: the binary")


def run_benchmark(args: argparse.Namespace) -> None:
    with open_fleet(args) as (fleet, input_directory):
        content_bytes, file_count = count_bytes(input_directory), len(list_files(input_directory))
        first_cores, second_cores = split_cores(args.cores)
        station, base = (
            fleet.add_node("station", "station").start(split_cores(args.accept_cores or args.cores)[0]),
            fleet.add_node("base", "base").start(first_cores),
        )
        first_relay, second_relay = (
            fleet.add_node("relay1", "relay").start(second_cores),
            fleet.add_node("relay2", "relay").start(first_cores),
        )
        if not args.no_recoding:  # The station recodes only after it has learned the release of the base.
            run_contact(second_relay, base)
            run_contact(second_relay, first_relay)
            run_contact(first_relay, station)
        with PhaseMeter("accept", [station]) as meter:
            station.run_cli("send", input_directory)
        meter.print_report(content_bytes)
        with PhaseMeter("idle station, and 2 to 4 s more", [station]) as meter:
            station.wait_until_idle()
        payload_bytes = content_bytes - station.get_status()["saved_bytes"]
        meter.print_report(content_bytes, f"ratio {content_bytes / payload_bytes:.3f}")
        limit_link_rate(args.rate_mbit)
        transfer_pieces("station->relay", station, first_relay)
        remove_node(station)
        transfer_pieces("relay->relay", first_relay, second_relay)
        carrier = second_relay if second_relay.get_status()["used_bytes"] >= payload_bytes else first_relay
        remove_node(first_relay if carrier is second_relay else second_relay)
        base.stop()
        carrier.stop()
        base_cores = split_cores(args.base_cores or args.cores)[0]
        carrier.start(sorted(os.sched_getaffinity(0))[-args.cores :])
        fleet.binary = args.base_binary or args.binary
        base.start(base_cores)
        limit_link_rate(args.base_rate_mbit)
        wall_s = deliver_pieces(carrier, base, content_bytes, file_count)
        verify_copy(input_directory, base.directory / "delivered/station" / input_directory.name)
        print(f"{content_bytes / 1e6 / wall_s:.1f}")
