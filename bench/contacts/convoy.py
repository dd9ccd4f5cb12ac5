"""Connects several relays to the station at once, and then to the base at once.

--rate-mbit is shared by all contacts. The last line is the payload that the base received per byte that it needed.
"""

import argparse
import itertools
import os
import time

from harness import Node, PhaseMeter, count_bytes, limit_link_rate, open_fleet, remove_node, run_contact, verify_copy


def run_convoy(name: str, hub: Node, relays: list[Node], payload_bytes: int, is_mesh: bool) -> int:
    start_totals = {node.name: node.get_status()["totals"] for node in [hub, *relays]}
    done_times: dict[str, float] = {}
    link_end_s, last_bytes, exposure_samples = 0.0, 0, []
    pairs = [(relay, hub) for relay in relays] + (list(itertools.combinations(relays, 2)) if is_mesh else [])
    with PhaseMeter(name, [hub]) as meter:
        for dialer, listener in pairs:
            dialer.connect_to(listener)
        while len(done_times) < len(relays):
            time.sleep(0.1)
            for relay in relays:
                if relay.is_done():
                    done_times.setdefault(relay.name, meter.get_elapsed_s())
                else:
                    done_times.pop(relay.name, None)
            link_bytes = sum(contact["sent_payload_bytes"] + contact["received_payload_bytes"] for contact in hub.get_contacts())
            if hub.name == "station":
                exposure_samples.append((meter.get_elapsed_s(), link_bytes, hub.get_status()["exposed_bytes"]))
            if link_bytes > last_bytes:
                link_end_s, last_bytes = meter.get_elapsed_s(), link_bytes
    relay_bytes = [contact["sent_payload_bytes"] + contact["received_payload_bytes"] for contact in hub.get_contacts()]
    totals = {
        node.name: {key: value - start_totals[node.name][key] for key, value in node.get_status()["totals"].items()}
        for node in [hub, *relays]
    }
    all_bytes = sum(total["received_payload_bytes"] for total in totals.values())
    control_bytes = sum(total["received_control_bytes"] for total in totals.values())
    meter.print_report(sum(relay_bytes), f"= {sum(relay_bytes) / payload_bytes:.2f} x the payload")
    print(
        f"    last payload byte at {link_end_s:.1f} s ({sum(relay_bytes) / 1e6 / max(link_end_s, 0.1):.0f} MB/s); "
        f"relays done from {min(done_times.values()):.1f} to {max(done_times.values()):.1f} s; MB per relay {sorted(round(b / 1e6) for b in relay_bytes)}; "
        f"between relays {(all_bytes - sum(relay_bytes)) / 1e6:.0f} MB; control {control_bytes / 1e6:.1f} MB"
    )
    if exposure_samples:
        one_payload = next(sample for sample in exposure_samples if sample[1] >= payload_bytes)
        unexposed = next((sample for sample in exposure_samples if sample[2] == 0), exposure_samples[-1])
        print(
            f"    after the bytes of one payload ({one_payload[0]:.1f} s) the convoy could rebuild {1 - one_payload[2] / payload_bytes:.0%} of it; "
            f"all but {unexposed[2]} bytes at {unexposed[0]:.1f} s, after {unexposed[1] / payload_bytes:.2f} x the payload"
        )
    for dialer, listener in pairs:
        dialer.disconnect_from(listener)
    return sum(relay_bytes)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(total_mb=1000)
    parser.add_argument("--relay-count", type=int, default=4)
    parser.add_argument("--mesh", action="store_true", help="the relays also connect to each other, as with discovery")
    parser.add_argument("--no-recoding", action="store_true")


def run_benchmark(args: argparse.Namespace) -> None:
    with open_fleet(args) as (fleet, input_directory):
        cores = sorted(os.sched_getaffinity(0))
        hub_cores, relay_cores = cores[: args.cores], cores[args.cores :] or cores
        station, base = fleet.add_node("station", "station").start(hub_cores), fleet.add_node("base", "base").start(hub_cores)
        relays = [fleet.add_node(f"relay{index}", "relay").start(relay_cores) for index in range(args.relay_count)]
        for relay in [] if args.no_recoding else relays:
            run_contact(relay, base)
            run_contact(relay, station)
        station.run_cli("send", input_directory)
        station.wait_until_idle()
        payload_bytes = count_bytes(input_directory) - station.get_status()["saved_bytes"]
        print(f"payload {payload_bytes / 1e6:.0f} MB")
        limit_link_rate(args.rate_mbit)
        run_convoy("station->convoy", station, relays, payload_bytes, args.mesh)
        remove_node(station)
        received_bytes = run_convoy("convoy->base", base, relays, payload_bytes, args.mesh)
        verify_copy(input_directory, base.directory / "delivered/station" / input_directory.name)
        print(f"{received_bytes / payload_bytes:.3f}")
