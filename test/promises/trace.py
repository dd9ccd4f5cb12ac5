#!/usr/bin/env python3
"""Prints the events of a failed trial that concern one path: its versions, their IDs, and the faults of its station and the base."""

import argparse
import json
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the trial's directory")
    parser.add_argument("station", help="for example station-1")
    parser.add_argument("suffix", help="the end of the path, for example instrument.80, or an ID")
    arguments = parser.parse_args()
    events = [json.loads(line) for line in (arguments.directory / "history.jsonl").open()]

    def is_selected(item: dict) -> bool:
        item = {key.lower(): value for key, value in item.items()}
        return item.get("station") == arguments.station and item.get("path", "").endswith(f"_{arguments.suffix}")

    bodies = [next((kind, body) for kind, body in event.items() if kind.endswith("Event")) for event in events]
    ids = {line["id"] for _, body in bodies for line in body.get("Lines") or [] if is_selected(line) and "id" in line}
    ids.add(arguments.suffix)
    last_listings: dict[str, list] = {}
    for event, (kind, body) in zip(events, bodies):
        if "Lines" in body:
            lines = [line for line in body["Lines"] or [] if is_selected(line) or line.get("id") in ids]
            summary = [
                f"{line.get('id', '-')} {line['state']} {line.get('sha256', '')[:8]} {len(line.get('piece_indexes', []))}/{line.get('required_pieces', 0)} {line.get('reason', '')}"
                for line in lines
            ]
            source = body.get("Node", f"send at event {event['event']}")
            if summary != last_listings.get(source, []):
                print(event["event"], event["at"][11:23], source, summary)
            last_listings[source] = summary
        elif is_selected(body) or ids & set(body.get("IDs", [])) or body.get("Node") in (arguments.station, "base") or kind == "ConfirmationEvent":
            fields = {key: value[:8] if "SHA" in key else value for key, value in body.items() if key not in ("Station", "Path", "Role")}
            print(event["event"], event["at"][11:23], kind, str(fields)[:240])


if __name__ == "__main__":
    main()
