"""Measures the CPU time per GB of each kind of content at the station and at the base.

The last line is the CPU seconds per GB of the whole mix at the station.
"""

import argparse

from harness import (
    PhaseMeter,
    count_bytes,
    open_fleet,
    run_contact,
    split_cores,
)
from mix import KIND_SHARES


def measure_kind(args: argparse.Namespace, kind: str, is_recoding: bool) -> float:
    with open_fleet(args, kinds=[kind]) as (fleet, input_directory):
        cores, content_bytes = split_cores(args.cores)[0], count_bytes(input_directory)
        station, relay, base = (fleet.add_node(role, role).start(cores) for role in ("station", "relay", "base"))
        if is_recoding:
            run_contact(relay, base)
            run_contact(relay, station)
        with PhaseMeter("accept", [station], 1) as accept_meter:
            station.run_cli("send", input_directory)
            station.wait_until_idle()
        ratio = content_bytes / (content_bytes - station.get_status()["saved_bytes"])
        run_contact(station, relay)
        with PhaseMeter("deliver", [base], 1) as deliver_meter:
            run_contact(relay, base)
        encode_s, decode_s = (sum(cpu_s) * 1e9 / content_bytes for cpu_s in (accept_meter.cpu_s["station"], deliver_meter.cpu_s["base"]))
        print(f"{kind}\t{is_recoding}\t{ratio:.3f}\t{encode_s:.1f}\t{decode_s:.1f}\t{1000 * (1 - 1 / ratio) / encode_s:.1f}")
        return encode_s


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(total_mb=60)
    parser.set_defaults(cores=1)


def run_benchmark(args: argparse.Namespace) -> None:
    print("kind\trecoding\tratio\tstation_cpu_s_per_gb\tbase_cpu_s_per_gb\tsaved_mb_per_station_cpu_s")
    measure_kind(args, "jpeg", False)
    print(f"{sum(share * measure_kind(args, kind, True) for kind, share in KIND_SHARES.items()):.1f}")
