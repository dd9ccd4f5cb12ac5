#!/usr/bin/env python3
"""Loads a fleet through the command line, injects faults, and checks the record. Run it as root under `unshare --mount`."""

import argparse
import contextlib
import functools
import hashlib
import json
import os
import pickle
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleet import Node, Row, damage_file, log_message, make_contact, wait_until
from record import Key, Record, check_record, find_undetected_mutations, get_key, match_pattern

SECRET = b"plaintext-marker"
STORE_FAULTS = ["kill", "damage", "damage", "live damage", "pause"]
PATTERNS = ["f*7.dat", "b0/d1", "b0/d?/f1*", "b1/**/f*3.dat", "d3", "*/d2/f2?.dat", "flat/w*001", "w*999", "f12.dat", "b*/d0", "**/f5.dat", "b0/d1/f*"]


def hash_file(path: Path | str) -> str:
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def is_row_match(is_match: Callable[[str], object], may_name_station: bool, row: Row) -> object:
    return is_match(row["path"]) or (may_name_station and is_match(f"{row['station']}/{row['path']}"))


class Trial:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.random, self.record = options, random.Random(options.seed), Record()
        self.root, self.sources = options.directory, options.source_directory
        self.counts: Counter[str] = Counter()
        self.violations: dict[str, list[object]] = {}
        self.threads: list[threading.Thread] = []
        self.nodes: list[Node] = []
        self.padding = "_" * options.name_padding
        self.disk = self.root / "disk"
        self.uplink_lock, self.watch_lock = threading.Lock(), threading.Lock()

    def require(self, condition: object, rule: str, example: object) -> None:
        self.counts[f"checked {rule}"] += 1
        if not condition:
            log_message(f"VIOLATION {rule}: {str(example)[:700]}")
            self.violations.setdefault(rule, []).append(example)

    def query_answer(self, node: Node, *arguments: str) -> list[Row]:
        """Repeats a query that fails, which it may while a damaged database is rebuilt (docs/known-issues.md)."""
        for _ in range(10):
            code, rows = node.query_rows(*arguments)
            if code == 0:
                return rows
            self.counts["repeated queries"] += 1
            time.sleep(1)
        self.require(False, "a repeated query succeeds", (node.name, arguments))
        return []

    def add_node(self, name: str, role: str, directory: Path | None = None, settings: str = "") -> Node:
        self.nodes.append(Node(self.options.binary, self.root, name, role, directory, settings))
        return self.nodes[-1]

    def start_fleet(self) -> None:
        for directory in self.disk, self.root / "small", self.root / "taken", *(self.sources / "s0/watch" / name for name in ("flat", "growing")):
            directory.mkdir(parents=True)
        subprocess.run([self.options.binary, "init", "fleet", self.root / "fleet"], check=True, capture_output=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=24m", "tmpfs", self.root / "small"], check=True)
        if self.options.power_cuts:
            arguments = ["mkfs.ext4", "-q", "-b", "4096", "-N", "120000", "-O", self.options.power_cuts, f"{self.disk}.image", "900M"]
            subprocess.run(arguments, check=True, capture_output=True)
            subprocess.run(["mount", "-o", "loop", f"{self.disk}.image", self.disk], check=True)
        self.base = self.add_node("base", "base", self.disk / "base")
        self.output = self.base.directory / "delivered"
        watch = f'[[watch]]\ndirectory = "{self.sources}/s0/watch"\nprefix = "."\nsettle_time = "2s"\nmax_delay = "25s"\n'
        self.stations = [self.add_node(f"s{index}", "station", settings="" if index else watch) for index in range(self.options.stations)]
        self.relays = [self.add_node(f"r{index}", "relay") for index in range(self.options.relays - 2)]
        self.relays += [self.add_node("quota", "relay", settings='quota = "3MB"\n'), self.add_node("full", "relay", self.root / "small/node")]
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(Node.start_daemon, self.nodes))

    def repeat_action(self, stop: threading.Event, interval_s: float, action: Callable[[], object]) -> threading.Thread:
        def run_loop() -> None:
            while not stop.wait(interval_s * self.random.uniform(0.5, 1.5)):
                try:
                    action()
                except Exception:
                    self.require(False, "the driver has no exception", traceback.format_exc()[-700:])

        thread = threading.Thread(target=run_loop, daemon=True)
        thread.start()
        return thread

    def write_source(self, key: Key, size: int | None = None) -> None:
        size = self.random.choice([0, 40, 200, 200, 900, 900, 3000]) if size is None else size
        is_new = key not in self.record.written
        content = b"" if size == 0 and is_new else SECRET + os.urandom(size + 8)
        directory = f"{self.sources}/{key[0]}" + ("/watch" if key[1].startswith("flat/") else "")
        self.record.written.setdefault(key, []).append(hashlib.sha256(content).hexdigest())
        temporary_path = f"{self.sources}/{threading.get_ident()}"
        is_atomic = not is_new or (key[1].startswith("flat/") and self.stations[0].port)
        with open(temporary_path if is_atomic else f"{directory}/{key[1]}", "wb") as file:
            file.write(content)
        if is_atomic:
            os.rename(temporary_path, f"{directory}/{key[1]}")

    def send_paths(self, station: Node, paths: list[str], *flags: str) -> None:
        """Repeats an interrupted send, as the manual advises."""
        root = self.sources / station.name
        for _ in range(200):
            code, rows = station.query_rows("send", "--root", root, *flags, *(root / path for path in paths))
            for row in rows:
                if row["id"]:
                    key = (station.name, row["path"])
                    entry = (key, self.record.written[key][-1])
                    if self.record.accepted.setdefault(row["id"], entry) != entry or row["sha256"] != entry[1]:
                        self.require(False, "send: an ID names the sent content", row)
            if code == 0:
                return
            self.counts["interrupted sends"] += 1
            time.sleep(1)
        self.require(False, "send: a repeat succeeds", paths)

    def send_batch(self, station: Node, name: str, file_count: int, *flags: str) -> list[Key]:
        keys = [(station.name, f"{name}/d{index % 5}/f{index // 5}.dat") for index in range(file_count)]
        for index in range(5):
            (self.sources / station.name / name / f"d{index}").mkdir(parents=True, exist_ok=True)
        for key in keys:
            self.write_source(key)
        if "--set" in flags:
            self.write_source((station.name, f"{name}/COMPLETE"))
            self.record.sets[station.name, f"{name}/COMPLETE"] = keys
        self.send_paths(station, [name], *flags)
        return keys

    def get_file_count(self, station: Node) -> int:
        return max(20, self.options.sent_files // (10 * max(1, self.stations.index(station)) ** 2) // (1 if station.name != "s0" else 20))

    def load_station(self, station: Node) -> None:
        file_count, is_large = self.get_file_count(station), self.stations.index(station) < 4
        for index in range(1, 6 if is_large else 2):
            time.sleep(self.random.uniform(0, self.options.seconds / (8 if is_large else 20)))
            keys = self.send_batch(station, f"b{index}", file_count, "--priority", self.random.choice(["normal", "normal", "bulk"]))
            if station.name != "s2":
                for _ in range(2):
                    edited = self.random.sample(keys[:100], 10)
                    for key in edited:
                        self.write_source(key)
                    self.send_paths(station, [key[1] for key in edited], "--priority", self.random.choice(["normal", "urgent", "bulk"]))
            if is_large and index % 2:
                self.write_source((station.name, f"b{index}/large"), self.random.randrange(self.options.large_bytes))
                self.send_paths(station, [f"b{index}/large"])
        if is_large:
            self.send_batch(station, "set", 300, "--set")

    def change_watch(self) -> None:
        with self.watch_lock:
            for _ in range(self.options.watched_files // 400):
                # New names also fall before, between and after the existing ranges of the directory.
                prefix, suffix = self.random.choice("wwwaz"), self.random.choice(["", "", "x"])
                key = ("s0", f"flat/{prefix}{self.padding}{self.random.randrange(self.options.watched_files):06}{suffix}")
                if key in self.record.written and key not in self.record.removed and self.random.random() < 0.3:
                    self.record.removed.add(key)
                    (self.sources / "s0/watch" / key[1]).unlink()
                else:
                    self.record.removed.discard(key)
                    self.write_source(key)

    def shrink_watch(self) -> None:
        """Deletes a contiguous half of the large directory, which merges its ranges, and later writes a part of it again."""
        first = self.random.randrange(self.options.watched_files // 2)
        keys = [("s0", f"flat/w{self.padding}{index:06}") for index in range(first, first + self.options.watched_files // 2)]
        delivered = {get_key(event): event["sha256"] for event in self.record.events if event["type"] == "delivered"}
        with self.watch_lock:
            for key in keys:
                if key not in self.record.removed and delivered.get(key) == self.record.written[key][-1]:
                    self.record.removed.add(key)
                    (self.sources / "s0/watch" / key[1]).unlink()
                    self.counts["sources deleted in ranges"] += 1
        time.sleep(12)
        with self.watch_lock:
            for key in keys[::10]:
                self.record.removed.discard(key)
                self.write_source(key)

    def grow_files(self) -> None:
        for name in "growing/a", "growing/b":
            path = self.sources / "s0/watch" / name
            old_content, data = path.read_bytes() if path.exists() else b"", os.urandom(4000)
            self.record.written.setdefault(("s0", name), []).append(hashlib.sha256(old_content + data).hexdigest())
            with path.open("ab", buffering=0) as file:
                file.write(data)

    def expire_files(self, station: Node, pattern: str) -> set[str]:
        """Expires pending members by their IDs, and returns the IDs that the station confirmed."""
        code, rows = station.query_rows("files", pattern)
        candidates = [row["id"] for row in rows if row["state"] in ("accepted", "protected") and row["id"]]
        file_ids = self.random.sample(candidates, min(3, len(candidates)))
        if not file_ids:
            return set()
        self.record.expiry_attempts.update(file_ids)
        expired = {row["id"] for row in station.query_rows("expire", *file_ids)[1] if row["state"] == "expired"}
        self.require(expired <= set(file_ids), "expire: only the named files", expired)
        self.record.expired |= expired
        self.counts["expired members"] += sum(row["id"] in expired and "bundle_id" in row for row in rows)
        return expired

    def operate_fleet(self) -> None:
        station, pattern = self.random.choice(self.stations[:4] + self.stations), f"b?/d{self.random.randrange(5)}/f*{self.random.randrange(10)}.dat"
        self.expire_files(self.random.choice([station, self.stations[1]]), pattern)
        pending = [row for row in self.base.query_rows("files", "--station", station.name, "--state", "accepted", pattern)[1] if row["id"]]
        if pending:
            self.counts["expedited files"] += len(self.base.query_rows("request", "expedite", self.random.choice(pending)["id"])[1])
        accepted = [(file_id, key) for file_id, (key, _) in list(self.record.accepted.items()) if key[0] == station.name]
        is_drained = station.run_command("wait", "--until", "delivered", "--timeout", "300ms").returncode == 0
        code, rows = station.query_rows("files", pattern)
        if code == 0:
            is_match, listed = match_pattern(pattern), {row["id"] for row in rows}
            absent = [(file_id, key) for file_id, key in accepted if is_match(key[1]) and file_id not in listed]
            self.require(not absent, "P1: files lists every accepted file under load", (station.name, pattern, len(absent), absent[:3]))
        claimed = [get_key(row) for row in rows if row["state"] == "delivered"]
        claimed += [key for file_id, key in accepted if is_drained and file_id not in self.record.expiry_attempts]
        with self.base.lock, self.uplink_lock:
            taken = {key for key, _ in self.record.taken}
            absent = [key for key in claimed if key not in taken and not os.path.exists(f"{self.output}/{key[0]}/{key[1]}")]
        self.counts["files that a station called delivered under load"] += len(claimed)
        self.require(not absent, "P2: what files or wait calls delivered is at the base", (is_drained, len(absent), absent[:3]))

    def take_files(self) -> None:
        """Acts as an uplink for station s2, so that a second delivery becomes visible."""
        with self.uplink_lock:
            for directory, _, names in os.walk(self.output / "s2"):
                for name in names:
                    path = f"{directory}/{name}"
                    self.record.taken.append((("s2", path.split("/s2/", 1)[1]), hash_file(path)))
                    os.unlink(path)

    def read_events(self) -> None:
        code, events = self.base.query_rows("events", "--after", self.record.events[-1]["cursor"] if self.record.events else "")
        self.require(code != 4, "feed: a cursor stays valid", len(self.record.events))
        self.record.events += events

    def move_relay(self, relay: Node, is_faulty: bool) -> None:
        """Makes one trip. In a large fleet, only relays r0 and r1 meet the base, and each other relay has its own stations."""
        stops = [*self.random.sample(self.stations[:4], 2), self.random.choice(self.relays), self.base]
        if len(self.stations) > 64:
            index, field_relays = self.relays.index(relay), self.relays[2:-2]
            if index < 2:
                stops = [*self.random.sample(self.relays[2:], 3), self.base]
            elif relay in field_relays:
                stops = self.stations[index - 2 :: len(field_relays)]
            else:
                stops = self.random.sample(self.stations, 3)
        for stop in stops:
            if stop is not relay and not self.stop_contacts.is_set():
                is_cut = is_faulty and self.random.random() < 0.4
                make_contact(relay, stop, self.counts, self.random.uniform(1, 6) if is_faulty else 20, 10 ** self.random.uniform(3.5, 7.3) if is_cut else 1e18)

    def cut_power(self) -> None:
        """Continues from a copy of the base's block device, which lacks every unsynced write."""
        assert self.base.process
        staging = self.base.directory / "staging"
        wait_until(lambda: any(staging.glob("members-*/*")), 4)
        time.sleep(self.random.uniform(0, 0.1))
        self.base.process.send_signal(signal.SIGSTOP)
        os.waitpid(self.base.process.pid, os.WUNTRACED)
        subprocess.run(["cp", "--sparse=always", f"{self.disk}.image", f"{self.disk}.copy"], check=True)
        self.base.stop_daemon()
        subprocess.run(["umount", "--lazy", self.disk], check=True)
        os.rename(f"{self.disk}.copy", f"{self.disk}.image")
        result = subprocess.run(["e2fsck", "-fy", f"{self.disk}.image"], capture_output=True)
        (self.root / f"e2fsck-{self.counts['base power cut']}.log").write_bytes(result.stdout)
        subprocess.run(["mount", "-o", "loop", f"{self.disk}.image", self.disk], check=True)
        self.counts["entries in lost+found"] = len(os.listdir(self.disk / "lost+found"))

    def inject_fault(self, nodes: list[Node], kinds: list[str]) -> None:
        node, kind = self.random.choice(nodes), self.random.choice(kinds)
        with node.lock:
            assert node.process
            self.require(node.process.poll() is None, "no daemon exits by itself", node.name)
            store, detail = node.directory / "store", ""
            if kind == "pause":
                node.process.send_signal(signal.SIGSTOP)
                time.sleep(self.random.uniform(0.5, 4))
                node.process.send_signal(signal.SIGCONT)
            elif kind == "live damage":
                for path in [*store.rglob("*.db"), *store.rglob("*.table")]:
                    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                        file.seek(self.random.randrange(max(1, path.stat().st_size - 9)))
                        file.write(b"corrupted")
            elif kind == "power cut":
                self.cut_power()
            else:
                node.stop_daemon(self.random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
            if kind == "wipe":
                shutil.rmtree(store)
                node.run_command("init", "store")
            elif kind == "damage":
                paths = [path for pattern in ("*.db", "*.db-wal", "*.table", "*.table-wal") for path in store.rglob(pattern)]
                detail = str([damage_file(path, self.random) for path in self.random.sample(paths, min(len(paths), self.random.randint(1, 2)))])
                kind = kind if paths else "kill"
            log_message(f"{kind} {node.name} {detail}")
            if not node.process:
                node.start_daemon()
            self.counts[f"{node.role} {kind}"] += 1

    def check_patterns(self, node: Node) -> None:
        """Compares the answers for patterns and states with the full list of a node that has no contact."""
        rows = [row for row in self.query_answer(node, "files") if row["id"]]
        queries: list[tuple[list[str], Callable[[Row], object]]] = []
        for pattern in PATTERNS:
            queries.append(([pattern], functools.partial(is_row_match, match_pattern(pattern), "/" in pattern)))
        queries += [(["--state", state], lambda row, state=state: row["state"] == state) for state in ("expired", "delivered")]
        for arguments, is_expected in queries:
            expected, actual = {row["id"] for row in rows if is_expected(row)}, {row["id"] for row in self.query_answer(node, "files", *arguments) if row["id"]}
            if expected:  # A glob without a match is searched for anywhere in a path.
                self.require(expected == actual, "files: a filter agrees with the full list", (node.name, arguments, list(expected ^ actual)[:3]))

    def check_expedited_members(self) -> None:
        """Before any other contact: only expedited members cross a link for urgent files, and expired members never leave."""
        station, relay = self.stations[1], self.relays[0]
        make_contact(relay, station, self.counts, 30)

        def has_catalogue() -> bool:
            make_contact(station, self.base, self.counts, 30, flags=("--min-priority", "urgent"))
            return bool(self.base.query_rows("files", "b0/d1/f11.dat")[1])

        wait_until(has_catalogue, 30)
        with relay.lock:
            pieces = {row["id"]: row.get("piece_indexes") for row in relay.query_rows("files")[1]}
            leaks = subprocess.run(["grep", "-rlaF", "-e", SECRET, "-e", "b0/d1/f", relay.directory], capture_output=True).stdout
            self.require(pieces and not leaks, "P6: a relay's disk has no path or content", leaks)
            relay.stop_daemon()
            relay.start_daemon()
            kept_pieces = {row["id"]: row.get("piece_indexes") for row in relay.query_rows("files")[1]}
            self.require(pieces == kept_pieces, "P4: a killed relay keeps its pieces", relay.name)
        expedited = {row["id"] for row in self.base.query_rows("request", "expedite", "--station", "s1", "b0/d?/f1?.dat")[1]}
        listed = {row["id"] for row in self.query_answer(self.base, "request", "list")}
        self.require(expedited and listed == expedited, "request list: has the open requests", (len(expedited), len(listed)))

        def has_delivered() -> bool:
            make_contact(station, self.base, self.counts, 10, flags=("--min-priority", "urgent"))
            self.read_events()
            return expedited <= {event["id"] for event in self.record.events}

        wait_until(has_delivered, 40)
        delivered = {event["id"] for event in self.record.events if event["type"] == "delivered"}
        self.require(delivered == expedited, "expedite: exactly those members are urgent", (len(expedited), len(delivered)))

    def check_prune(self) -> None:
        versions = self.base.directory / "versions"
        before = {"-".join(path.name.split("-")[:3]) for path in versions.rglob("*") if path.is_file()}
        listed = {row["id"] for row in self.base.query_rows("prune")[1]}
        self.require(listed == before, "prune: lists the superseded versions", (len(listed), len(before), list(listed ^ before)[:3]))
        self.base.query_rows("prune", "--yes")
        self.counts["pruned versions"] = len(before)
        self.require(not [path for path in versions.rglob("*") if path.is_file()], "prune: deletes them", "")
        self.require(self.read_tree() == self.record.tree, "prune: leaves the output tree", "")

    def check_resend(self) -> None:
        """Deletes and edits delivered members, and gets them back."""
        station, paths = self.stations[3], [f"b0/d0/f{index}.dat" for index in range(4)]
        paths = [path for path in paths if ("s3", path) in self.record.tree]
        (self.output / "s3" / paths[0]).write_bytes(b"edited")
        for path in paths[1:]:
            (self.output / "s3" / path).unlink()
        results = [row["result"] for row in self.base.query_rows("verify", "--station", "s3")[1] if row["result"] != "intact"]
        self.require(sorted(results) == ["changed"] + ["missing"] * (len(paths) - 1), "verify: finds the damage", results)
        for path in paths:
            self.base.query_rows("request", "resend", f"s3/{path}")
        self.inject_fault([self.base], ["damage"])
        self.require(sorted(row["path"] for row in self.query_answer(self.base, "request", "list")) == paths, "request list: has the open resends", paths)

        def has_returned() -> bool:
            for stop in self.base, station, self.base:
                make_contact(self.relays[0], stop, self.counts, 10)
            return all((path := self.output / "s3" / name).exists() and hash_file(path) == self.record.tree["s3", name] for name in paths)

        self.require(wait_until(has_returned, 60), "request resend: replaces the files", paths)

    def check_protected_files(self) -> None:
        """Destroys a station and two holders of its protected files."""
        station, relays = self.stations[1], self.relays[:-2][:5]
        keys = self.send_batch(station, "last", 3000)
        self.write_source(("s1", "last/large"), 9000000)
        self.send_paths(station, ["last/large"])
        protected: list[Row] = []

        def is_protected() -> bool:
            for relay in relays:
                make_contact(relay, station, self.counts, 5, 10 ** self.random.uniform(6, 7.3))
            protected[:] = station.query_rows("files", "--state", "protected")[1]
            return len(protected) > len(keys)

        wait_until(is_protected, 20)
        station.stop_daemon()
        survivors = self.random.sample(relays, len(relays) - 2)

        def has_delivered() -> bool:
            for relay in survivors:
                make_contact(relay, self.base, self.counts, 10)
            return all((path := self.output / "s1" / row["path"]).exists() and hash_file(path) == row["sha256"] for row in protected)

        self.counts["protected files of a destroyed station"] = len(protected)
        self.require(protected and wait_until(has_delivered, 40), "P3: protected files survive their station and two holders", len(protected))

    def read_tree(self) -> dict[Key, str]:
        paths = [f"{directory}/{name}" for directory, _, names in os.walk(self.output) for name in names]
        return {tuple(path[len(str(self.output)) + 1 :].split("/", 1)): hash_file(path) for path in paths}

    def is_drained(self) -> bool:
        pending = {node.name: count for node in self.nodes if (count := (status := node.get_status()).get("pending_files", 1) + status.get("piece_count", 0))}
        log_message(f"pending {str(pending)[:300]}")
        if pending:
            time.sleep(4)
            return False
        rows = {get_key(row): row["sha256"] for row in self.stations[0].query_rows("files")[1] if row["state"] in ("changing", "failed", "reconciling")}
        return not rows and self.stations[0].get_status().get("pending_files") == 0

    def run_trial(self) -> None:
        options, record = self.options, self.record
        self.start_fleet()
        self.stations[0].stop_daemon(signal.SIGTERM)
        for index in range(options.watched_files):
            self.write_source(("s0", f"flat/w{self.padding}{index:06}"))
        self.stations[0].start_daemon()
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda station: self.send_batch(station, "b0", self.get_file_count(station)), self.stations))
        record.never_offered = self.expire_files(self.stations[1], "b0/d4/f2?.dat")
        self.check_patterns(self.stations[1])
        self.check_expedited_members()
        log_message("faults begin")
        stop_load, stop_readers, self.stop_contacts = threading.Event(), threading.Event(), threading.Event()
        vehicles = [self.repeat_action(self.stop_contacts, 0.3, lambda relay=relay: self.move_relay(relay, not stop_load.is_set())) for relay in self.relays]
        readers = [self.repeat_action(stop_readers, 2, self.read_events)]
        if not options.power_cuts:  # P2 permits a repeat of a file that an uplink takes just before a power cut.
            readers.append(self.repeat_action(stop_readers, 0.2, self.take_files))
        actions = [
            (3, self.change_watch),
            (1, self.grow_files),
            (options.seconds / 2.5, self.shrink_watch),
            (17, lambda: self.inject_fault(self.stations[:1], ["kill", "damage"])),
            (3, self.operate_fleet),
            (5, lambda: self.inject_fault(self.relays, ["kill", "pause", "wipe"])),
            (7, lambda: self.inject_fault(self.stations[:2] * 2 + self.stations[:4] + self.random.sample(self.stations, 2), STORE_FAULTS)),
            (5 if options.power_cuts else 9, lambda: self.inject_fault([self.base], ["power cut"] if options.power_cuts else STORE_FAULTS)),
        ]
        threads = [self.repeat_action(stop_load, interval_s, action) for interval_s, action in actions]
        deadline = time.monotonic() + options.seconds
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(self.load_station, self.stations))
        time.sleep(max(0, deadline - time.monotonic()))
        stop_load.set()
        for thread in threads:
            thread.join()
        log_message("faults end")
        time.sleep(35)  # The watch needs max_delay and one scan to accept its last changes.
        self.require(wait_until(self.is_drained, options.drain_seconds), "P3: the fleet drains", "")
        for event in self.stop_contacts, stop_readers:
            event.set()
        for thread in vehicles + readers:
            thread.join()
        record.replayed_events, record.base_rows = self.query_answer(self.base, "events"), self.query_answer(self.base, "files")
        self.read_events()
        record.verify_rows = self.base.query_rows("verify")[1]
        record.station_rows = [row for station in self.stations for row in self.query_answer(station, "files")]
        record.statuses, record.tree = {node.name: node.get_status() for node in self.nodes}, self.read_tree()
        log_message("the record is complete")
        (self.root / "record.pickle").write_bytes(pickle.dumps(record))
        for rule, examples in check_record(record).items():
            self.require(False, rule, (len(examples), examples[:2]))
        self.require(not self.query_answer(self.base, "request", "list"), "request list: is empty after the deliveries", "")
        for node in self.base, self.stations[0]:
            self.check_patterns(node)
        self.check_prune()
        self.check_resend()
        self.check_protected_files()
        if options.mutate:
            self.require(not (undetected := find_undetected_mutations(record)), "the check detects each mutation", undetected)
        self.counts.update(versions=len(record.station_rows), events=len(record.events), expired=len(record.expired), taken=len(record.taken))
        log_message(f"warnings {[(name, warning['code']) for name, status in record.statuses.items() for warning in status['warnings']][:30]}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("directory", type=Path, help="a new directory for the nodes")
    parser.add_argument("source_directory", type=Path, help="a new directory for the sources")
    sizes = {"stations": 4, "relays": 6, "sent-files": 150000, "watched-files": 100000, "name-padding": 0, "large-bytes": 40000000}
    for name, default in {"seed": 1, "seconds": 90, "drain-seconds": 150, **sizes}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--power-cuts", choices=["has_journal", "^has_journal"], help="cut the power of a base on ext4 with this feature")
    parser.add_argument("--mutate", action="store_true", help="also show that the check fails on corrupted copies of the record")
    trial = Trial(parser.parse_args())
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        trial.run_trial()
    finally:
        for node in trial.nodes:
            node.stop_daemon()
    print(json.dumps(trial.counts, sort_keys=True))
    print("violated:", list(trial.violations))
    return 1 if trial.violations else 0


if __name__ == "__main__":
    sys.exit(main())
