#!/usr/bin/env python3
"""Write a scenario that passes one day of another scenario's files through small quotas.

One relay at a time shuttles between the station and the base in back-to-back contacts. Every two
hours it is destroyed just after loading, and the next relay replaces it.
"""

import argparse
import csv
from collections.abc import Iterable, Sequence
from pathlib import Path

DAY_SECONDS = 86_400
QUOTA_BYTES = 5_000_000_000  # the largest file, 4 GB, and the arrivals during its transfer
CONTACT_SECONDS = 20
CONTACT_PERIOD_SECONDS = 150  # the emulator skips the gaps
LINK_MBIT_PER_SECOND = 1200  # so that the largest files span several cut contacts
LOSS_INTERVAL_SECONDS = 2 * 3600


def write_table(path: Path, header: str, rows: Iterable[Sequence[object]]) -> None:
    with path.open("w", newline="") as table:
        csv.writer(table).writerows([header.split(","), *rows])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source_scenario", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()

    with (arguments.source_scenario / "files.csv").open(newline="") as table:
        files = [
            (row["time_s"], "station", row["path"], row["size_bytes"], row["priority"])
            for row in csv.DictReader(table)
            if float(row["time_s"]) < DAY_SECONDS
        ]

    relays, contacts, faults = ["relay-0"], [], []
    for index, start in enumerate(range(0, 2 * DAY_SECONDS, CONTACT_PERIOD_SECONDS)):
        end = start + CONTACT_SECONDS
        contacts.append((start, end, relays[-1], "base" if index % 2 else "station", LINK_MBIT_PER_SECOND))
        if 0 < start < DAY_SECONDS and start % LOSS_INTERVAL_SECONDS == 0:
            faults.append((end + 1, relays[-1], "destroy"))
            relays.append(f"relay-{len(relays)}")

    nodes = [("station", "station", "", QUOTA_BYTES), ("base", "base", "", QUOTA_BYTES)]
    nodes += [(name, "relay", "shuttle", QUOTA_BYTES) for name in relays]
    directory = arguments.output_directory
    directory.mkdir()
    write_table(directory / "nodes.csv", "name,role,kind,disk_bytes", nodes)
    write_table(directory / "contacts.csv", "start_s,end_s,node_a,node_b,mbit_s", contacts)
    write_table(directory / "files.csv", "time_s,station,path,size_bytes,priority", files)
    write_table(directory / "faults.csv", "time_s,node,fault", faults)


if __name__ == "__main__":
    main()
