"""The record of a trial, and its check. The check reads only the record."""

import copy
import re
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from fleet import Row

Key = tuple[str, str]  # station, path


@dataclass
class Record:
    written: dict[Key, list[str]] = field(default_factory=dict)  # the SHA-256 of each content, oldest first
    removed: set[Key] = field(default_factory=set)  # watched sources that were deleted, possibly before their acceptance
    growing: set[Key] = field(default_factory=set)
    accepted: dict[str, tuple[Key, str]] = field(default_factory=dict)  # by ID
    expiry_attempts: set[str] = field(default_factory=set)
    expired: set[str] = field(default_factory=set)
    never_offered: set[str] = field(default_factory=set)  # expired before the first contact
    sets: dict[Key, list[Key]] = field(default_factory=dict)
    events: list[Row] = field(default_factory=list)  # read with --after during the faults
    replayed_events: list[Row] = field(default_factory=list)
    taken: list[tuple[Key, str]] = field(default_factory=list)  # what the uplink moved away
    tree: dict[Key, str] = field(default_factory=dict)
    station_rows: list[Row] = field(default_factory=list)
    base_rows: list[Row] = field(default_factory=list)
    verify_rows: list[Row] = field(default_factory=list)
    statuses: dict[str, Row] = field(default_factory=dict)


def get_key(row: Row) -> Key:
    return row["station"], row["path"]


def match_pattern(pattern: str) -> Callable[[str], object]:
    """Implements docs/cli.md: a pattern matches a path or one of its directories, and without a slash a name at any depth."""
    body = re.escape(pattern).replace(r"\*\*/", "(?:.+/)?").replace(r"\*\*", ".+").replace(r"\*", "[^/]*").replace(r"\?", "[^/]")
    return re.compile(("" if "/" in pattern else "(?:.*/)?") + body + "(?:/.*)?").fullmatch


def check_record(record: Record) -> dict[str, list[object]]:
    """Returns the examples of each violated rule."""
    violations: dict[str, list[object]] = defaultdict(list)

    def require(condition: object, rule: str, example: object) -> None:
        if not condition:
            violations[rule].append(example)

    station_rows = {row["id"]: row for row in record.station_rows if row["id"]}
    base_rows = {row["id"]: row for row in record.base_rows if row["id"]}
    for name, rows in ("station", record.station_rows), ("base", record.base_rows):
        for file_id, count in Counter(row["id"] for row in rows if row["id"]).items():
            require(count == 1, f"files: one row for each ID at the {name}", file_id)
    for (kind, file_id), count in Counter((event["type"], event["id"]) for event in record.events).items():
        require(count == 1, "feed: each event once", (kind, file_id))
    cursors = [event["cursor"] for event in record.events]
    require(cursors == [event["cursor"] for event in record.replayed_events], "feed: a replay equals the resumed feed", len(cursors))
    deliveries = {event["id"]: event for event in record.events if event["type"] == "delivered"}
    expired_events = {event["id"] for event in record.events if event["type"] == "expired"}
    accepted = {**{file_id: (get_key(row), row["sha256"]) for file_id, row in station_rows.items()}, **record.accepted}
    expired_keys = set()
    for file_id, (key, sha256) in accepted.items():
        row, event = station_rows.get(file_id), deliveries.get(file_id)
        require(row and (get_key(row), row["sha256"]) == (key, sha256), "P1: an accepted file stays listed", (file_id, key, row))
        if file_id in record.expired or (file_id in record.expiry_attempts and row and row["state"] == "expired"):
            expired_keys.add(key)
            require(event or file_id in expired_events, "feed: an expired file has an event", file_id)
            require(row and row["state"] in (("expired", "delivered") if event else ("expired",)), "files: an expiry lasts", row)
            require(not (event and file_id in record.never_offered), "expire: a file that never left is not delivered", file_id)
        else:
            require(event and (get_key(event), event["sha256"]) == (key, sha256), "P3: an accepted file is delivered", (file_id, key, row))
            require(row and row["state"] == "delivered", "files: the station lists the delivery", row)
            require(file_id not in expired_events, "P4: only an operator expires a file", (file_id, key))
    for file_id, event in deliveries.items():
        row = base_rows.get(file_id)
        require(file_id in accepted, "P2: a delivered file was accepted", event)
        require(event["sha256"] in record.written.get(get_key(event), ()), "P2: a delivered content was written", event)
        require(row and row["state"] == "delivered" and row["sha256"] == event["sha256"], "files: the base lists the delivery", (event, row))
    for file_id, row in base_rows.items():
        require(file_id in deliveries or (row["state"] == "expired" and file_id in expired_events), "files: the base lists only what the feed has", row)
    written_events = [event for event in deliveries.values() if not event.get("duplicate")]
    for (key, _), count in Counter((get_key(event), event["sha256"]) for event in written_events if not event.get("unfinished")).items():
        require(count == 1, "P2: no content is delivered under two IDs", key)
    for (key, _), count in Counter([*record.taken, *record.tree.items()]).items():
        require(count == 1, "P2: no file appears twice", key)
    for key, sha256 in [*record.taken, *record.tree.items()]:
        require(sha256 in record.written.get(key, ()), "P2: no partial or corrupt file is exposed", key)
    final_tree = {**dict(record.taken), **record.tree}
    for key, hashes in record.written.items():
        if key not in expired_keys and key not in record.removed:
            require(key in final_tree, "P3: every source arrives", key)
            require(final_tree.get(key, hashes[-1]) == hashes[-1], "P5: the newest version has the path", key)
    indexes = {get_key(event): index for index, event in enumerate(record.events) if event["type"] == "delivered"}
    for marker, members in record.sets.items():
        require(all(indexes.get(member, 1e18) < indexes.get(marker, -1) for member in members), "P5: a marker follows its members", marker)
    taken_keys, verified = {key for key, _ in record.taken}, {row["id"]: row["result"] for row in record.verify_rows}
    for event in written_events:
        key, result = get_key(event), verified.get(event["id"])
        if key in taken_keys:
            require(result == "missing", "verify: a moved file is missing", (event, result))
        elif record.tree.get(key) == event["sha256"] and not event.get("unfinished"):
            require(result == "intact", "verify: a present file is intact", (event, result))
        else:
            require(result in ("intact", None), "verify: an older version is intact or omitted", (event, result))
    for name, status in record.statuses.items():
        require(status["pending_files"] == 0 and status["piece_count"] == 0, "status: nothing is pending after the acks", name)
        if status["role"] != "relay":
            rows = record.base_rows if status["role"] == "base" else [row for row in record.station_rows if row["station"] == name]
            for state in "delivered", "expired":
                count = sum(row["state"] == state for row in rows)
                require(status[f"{state}_files"] == count, f"status: {state}_files equals the list", (name, status[f"{state}_files"], count))
    return violations


def find_undetected_mutations(record: Record) -> list[str]:
    """Corrupts copies of record, and returns the rules that then gain no violation."""
    sent_events = (event for event in record.events if event["id"] in record.accepted and event["id"] not in record.expiry_attempts)
    event = next(event for event in sent_events if get_key(event) in record.tree and len(record.written[get_key(event)]) == 1)
    key, baseline = get_key(event), check_record(record)
    mutations: dict[str, Callable[[Record], object]] = {
        "P1: an accepted file stays listed": lambda r: setattr(r, "station_rows", [row for row in r.station_rows if row["id"] != event["id"]]),
        "P2: no file appears twice": lambda r: r.taken.append((key, event["sha256"])),
        "P2: no partial or corrupt file is exposed": lambda r: r.tree.update({key: "0"}),
        "P3: every source arrives": lambda r: r.tree.pop(key),
        "P3: an accepted file is delivered": lambda r: r.events.remove(event),
        "P4: only an operator expires a file": lambda r: r.events.append({**event, "type": "expired"}),
        "P5: the newest version has the path": lambda r: r.written.update({key: [event["sha256"], "0"]}),
        "P5: a marker follows its members": lambda r: r.sets.update({key: [key]}),
        "feed: each event once": lambda r: r.events.append(event),
        "verify: a present file is intact": lambda r: r.verify_rows.append({"id": event["id"], "result": "changed"}),
        "status: delivered_files equals the list": lambda r: r.statuses.update(base={**r.statuses["base"], "delivered_files": 1}),
    }
    undetected = []
    for rule, mutate in mutations.items():
        mutant = Record(**{name: copy.copy(value) for name, value in vars(record).items()})
        mutate(mutant)
        if len(check_record(mutant)[rule]) <= len(baseline[rule]):
            undetected.append(rule)
    return undetected
