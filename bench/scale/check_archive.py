#!/usr/bin/env python3
"""Check the event feed and the upload of an emulation that kept its delivered files. `merge-parts` checks the trees against the offers.

Exit codes: 0 no violation, 1 a violation.
"""

import argparse
import collections
import csv
import hashlib
import json
import sys
from pathlib import Path

Event = dict[str, str]


def read_events(path: Path) -> list[Event]:
    """Omits the events' destinations, which differ between members, and a last line that a power cut has torn."""
    lines = path.read_text().split("\n")[:-1]
    return [{key: value for key, value in json.loads(line).items() if key != "destination"} for line in lines]


def hash_tree(directory: Path) -> dict[str, str]:
    return {str(path.relative_to(directory)): hashlib.sha256(path.read_bytes()).hexdigest() for path in directory.rglob("*") if path.is_file()}


def list_violations(arguments: argparse.Namespace) -> list[str]:
    feed, tree, violations = read_events(arguments.feed), hash_tree(arguments.tree), []
    with (arguments.scenario / "files.csv").open(newline="") as table:
        offered_paths = {f"{row['station']}/{row['path']}" for row in csv.DictReader(table)}
    for event_type in "delivered", "archived":
        events = [event for event in feed if event["type"] == event_type]
        counts = collections.Counter(f"{event['station']}/{event['path']}" for event in events)
        violations += [f"{path} has {counts[path]} {event_type} events, expected {int(path in offered_paths)}"
                       for path in offered_paths | counts.keys() if counts[path] != (path in offered_paths)]
        violations += [f"event {event['cursor']} has another hash than the tree" for event in events if tree.get(f"{event['station']}/{event['path']}") != event["sha256"]]
    delivered_ids = set()
    for event in feed:
        if event["type"] == "delivered":
            delivered_ids.add(event["id"])
        elif event["id"] not in delivered_ids:
            violations.append(f"event {event['cursor']} precedes the delivery of its file")
    for path in arguments.consumed:
        consumed = read_events(path)
        print(f"{path} has {len(consumed)} of {len(feed)} events")
        if not consumed or consumed != feed[:len(consumed)]:
            violations.append(f"{path} is empty, or is not a prefix of the feed")
    uploaded = hash_tree(arguments.bucket_copy / "files")
    violations += [f"the upload of {path} is missing, extra or wrong" for path in tree.keys() | uploaded.keys() if tree.get(path) != uploaded.get(path)]
    violations += [f"the bucket has the version {path}, although no path has two" for path in hash_tree(arguments.bucket_copy / "versions")]
    print(f"{len(offered_paths)} offered, {len(tree)} in the tree, {len(uploaded)} uploaded, {len(violations)} violations")
    return violations


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--tree", type=Path, required=True, help="the output directory of a member that has survived")
    parser.add_argument("--feed", type=Path, required=True, help="the output of `courier events --json` at the end")
    parser.add_argument("--consumed", type=Path, nargs="+", required=True, help="what each consumer has read during the run, resuming by its cursor")
    parser.add_argument("--bucket-copy", type=Path, required=True, help="a download of the upload's prefix")
    violations = list_violations(parser.parse_args())
    print(*violations[:20], sep="\n")
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(main())
