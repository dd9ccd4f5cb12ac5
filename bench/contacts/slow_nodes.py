#!/usr/bin/env python3
"""Copies a scenario, and gives every node the rates of a Raspberry Pi 4 with a USB hard disk.

The rates are those of `measure.py disks` and `measure.py phases`; journal/slow-nodes.md derives them.

example: bench/contacts/slow_nodes.py govan govan-pi && courier simulate govan-pi
"""

import argparse
import csv
import shutil
from pathlib import Path

# In MB/s, by release: reading, parity, writing, a station's acceptance, and the base's delivery.
RATES = {"0.4.0": (39, 16.5, 39, 20, 14), "current": (58, 47, 58, 48, 28)}
RADIO_MBIT_S = 400


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--release", choices=RATES, default="current")
    args = parser.parse_args()
    read_rate, parity_rate, write_rate, accept_rate, delivery_rate = RATES[args.release]
    shutil.copytree(args.scenario_directory, args.output_directory)
    path = args.output_directory / "nodes.csv"
    with path.open(newline="", encoding="utf-8-sig") as nodes_file:
        nodes = list(csv.DictReader(nodes_file))
    for node in nodes:
        coding_rate = {"station": accept_rate, "base": delivery_rate}.get(node["role"], "")
        node.update(radio_mbit_s=RADIO_MBIT_S, read_mb_s=read_rate, parity_mb_s=parity_rate, write_mb_s=write_rate, coding_mb_s=coding_rate)
    with path.open("w", newline="") as nodes_file:
        writer = csv.DictWriter(nodes_file, list(nodes[0]))
        writer.writeheader()
        writer.writerows(nodes)


if __name__ == "__main__":
    main()
