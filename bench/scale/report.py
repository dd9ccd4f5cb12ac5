#!/usr/bin/env python3
"""Print a Markdown table with one column for each result directory of full_count.sh."""

import argparse
import csv
import itertools
import json
import re
import statistics
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

Result = dict[str, Any]
Event = dict[str, Any]
MEBIBYTE = 1 << 20
DAY_SECONDS = 86_400


def sum_link_bytes(result: Result) -> int:
    return sum(result[f"{role}_link_bytes"] for role in ("station", "relay", "base"))


def format_comparison(emulated: float | None, simulated: float | None, unit: float) -> str:
    if emulated is None or simulated is None:
        return "undelivered"
    return f"{emulated / unit:.1f} / {simulated / unit:.1f} ({emulated / simulated - 1:+.1%})"


def format_first_block_delays(directory: Path, roles: dict[str, str]) -> str:
    """Covers the contacts that bring payload from a station or to the base.

    Two relays often have nothing to exchange until one of them meets a third.
    """
    pattern = r"^([^/]+)/.* peer=(\S+) .* first_block_ms=([1-9]\d*)"
    delays = [
        int(delay) / 1000
        for receiver, sender, delay in re.findall(pattern, (directory / "contacts.log").read_text(), re.MULTILINE)
        if roles[sender] == "station" or roles[receiver] == "base"
    ]
    if len(delays) < 2:
        return ""
    percentiles = statistics.quantiles(delays, n=100, method="inclusive")
    return ", ".join(f"{percentiles[percent - 1]:.2f}" for percent in (50, 90, 99))


def format_control_kilobytes(events: list[Event]) -> str:
    """Formats the mean over contact events."""
    mean_bytes = statistics.fmean(event["contact"]["link_bytes"] - event["contact"]["payload_bytes"] for event in events)
    return f"{mean_bytes / 1e3:.0f}"


def format_rss_mebibytes(events: list[Event]) -> str:
    """Formats the median and the maximum over nodes of each node's highest RSS in status events."""
    peak_bytes: dict[str, int] = defaultdict(int)
    for event in events:
        peak_bytes[event["node"]] = max(peak_bytes[event["node"]], event["status"]["rss_bytes"])
    return f"{statistics.median(peak_bytes.values()) / MEBIBYTE:.0f}/{max(peak_bytes.values()) / MEBIBYTE:.0f}"


def format_by_day(events: list[Event], format_events: Callable[[list[Event]], str]) -> str:
    days = itertools.groupby(events, lambda event: event["time_s"] // DAY_SECONDS)
    return ", ".join(format_events(list(day_events)) for _, day_events in days)


def describe_run(directory: Path) -> dict[str, str]:
    emulated: Result = json.loads((directory / "emulated.json").read_text())
    simulated: Result = json.loads((directory / "simulated.json").read_text())
    with (directory / "nodes.csv").open(newline="") as table:
        roles = {row["name"]: row["role"] for row in csv.DictReader(table)}
    with (directory / "events.jsonl").open() as lines:
        events = [event for event in map(json.loads, lines) if event["time_s"] <= emulated["scenario_s"]]
    contacts = [event for event in events if "contact" in event]
    relay_statuses = [event for event in events if "status" in event and roles[event["node"]] == "relay"]
    resources = [emulated["resources"][role] for role in ("station", "relay", "base")]
    return {
        "processes": str(emulated["node_count"]),
        "files delivered": f"{emulated['delivered_files']:,} of {emulated['offered_files']:,}",
        "violations": str(len(emulated["violations"])),
        "peak pieces in flight": f"{emulated['peak_pieces_in_flight']:,}",
        "`byte_p50` h": format_comparison(emulated["byte_p50_s"], simulated["byte_p50_s"], 3600),
        "`byte_p99` h": format_comparison(emulated["byte_p99_s"], simulated["byte_p99_s"], 3600),
        "link GB": format_comparison(sum_link_bytes(emulated), sum_link_bytes(simulated), 1e9),
        "control GB": format_comparison(emulated["control_bytes"], simulated["control_bytes"], 1e9),
        "control kB per contact": format_control_kilobytes(contacts),
        "control kB per contact, by day": format_by_day(contacts, format_control_kilobytes),
        "median/largest relay RSS MiB, by day": format_by_day(relay_statuses, format_rss_mebibytes),
        "first block s: p50, p90, p99": format_first_block_delays(directory, roles),
        "peak RSS MiB: station, relay, base": ", ".join(f"{used['peak_rss_bytes'] / MEBIBYTE:.0f}" for used in resources),
        "CPU s: station, relay, base": ", ".join(f"{used['cpu_s']:.0f}" for used in resources),
        "wall s": f"{emulated['wall_s']:,.0f}",
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result_directories", type=Path, nargs="+")
    directories = parser.parse_args().result_directories
    columns = [describe_run(directory) for directory in directories]
    rows = [["", *(directory.name for directory in directories)], ["---"] * (1 + len(columns))]
    rows += [[label, *(column[label] for column in columns)] for label in columns[0]]
    for row in rows:
        print("|", " | ".join(row), "|")


if __name__ == "__main__":
    main()
