#!/usr/bin/env python3
"""Check acceptance, custody and delivery on a machine that really loses power.

Each run compares the nodes with what they confirmed before the last cut, then loads them until the
power is cut again. The last run, with --finish, delivers the rest and prints the totals.
"""

import argparse
import contextlib
import hashlib
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

ADDRESSES = {"base": "127.0.0.1:15501", "station": "127.0.0.1:15502", "relay": "127.0.0.1:15503"}
MAX_LOAD_S = 120
File = dict[str, Any]


def run_courier(*arguments: str | Path) -> str:
    result = subprocess.run(["courier", *arguments], capture_output=True, text=True)
    if result.returncode != 0:
        sys.exit(f"violation: courier {arguments} failed: {result.stderr}")
    return result.stdout


def parse_files(lines: str) -> dict[str, File]:
    return {file["id"]: file for file in map(json.loads, lines.splitlines())}


class Check:
    def __init__(self, disk: Path, records: Path) -> None:
        self.disk, self.records = disk, records

    def read_record(self, name: str) -> str:
        path = self.records / name
        return path.read_text() if path.exists() else ""

    def append_record(self, name: str, text: str) -> None:
        with (self.records / name).open("a") as record:
            record.write(text)

    def enroll_nodes(self) -> None:
        run_courier("init", "fleet", self.records / "fleet")
        for role in ADDRESSES:
            run_courier("init", "node", self.disk / role, "--fleet", self.records / "fleet", "--name", role, "--role", role)

    @contextlib.contextmanager
    def start_node(self, role: str) -> Iterator[None]:
        with (self.records / f"{role}.log").open("a") as log, subprocess.Popen(
            ["courier", "run", "-d", self.disk / role, "--no-discovery", "--listen", ADDRESSES[role]], stderr=log
        ) as daemon:
            try:
                run_courier("wait", "-d", self.disk / role, "--until", "ready", "--timeout", "1m")
                yield
            finally:
                daemon.terminate()

    def list_files(self, role: str) -> str:
        return run_courier("files", "-d", self.disk / role, "--json")

    def empty_output(self) -> set[str]:
        """Verify and remove the delivered files, as an uplink would. Return all paths delivered so far."""
        removed = set(self.read_record("removed").split())
        paths = list((self.disk / "base/delivered").glob("station/*"))
        for path in paths:
            if path.name in removed or hashlib.sha256(path.read_bytes()).hexdigest() != path.name:
                sys.exit(f"violation: {path} is corrupt or was delivered twice")
        names = "".join(f"{path.name}\n" for path in paths)
        self.append_record("delivered", names)
        for path in paths:
            path.unlink()
        os.sync()
        self.append_record("removed", names)
        return set(self.read_record("delivered").split())

    def check_recovery(self) -> None:
        """Run before any contact, so that no node can repair another."""
        delivered = self.empty_output()
        station, relay = parse_files(self.list_files("station")), parse_files(self.list_files("relay"))
        for file_id, file in parse_files(self.read_record("accepted")).items():
            if file["path"] not in delivered and station.get(file_id, {}).get("state") not in ("accepted", "protected"):
                sys.exit(f"violation: accepted file {file_id} is neither delivered nor at the station")
        piece_count = 0
        for file_id, file in parse_files(self.read_record("custody")).items():
            if station.get(file_id, {}).get("path") not in delivered:
                piece_count += len(file["piece_indexes"])
                if not set(file["piece_indexes"]) <= set(relay.get(file_id, {}).get("piece_indexes", [])):
                    sys.exit(f"violation: the relay lost confirmed pieces of {file_id}")
        pending_count = sum(file["path"] not in delivered for file in station.values())
        print(f"recovered: {pending_count} pending files, {piece_count} confirmed pieces, {len(delivered)} delivered", flush=True)

    def send_batch(self) -> None:
        """Send files of 32 B to 4 MB, each named by its SHA-256, and record the relay's custody."""
        with tempfile.TemporaryDirectory(dir=self.records) as directory:
            for _ in range(20):
                content = os.urandom(int(2 ** random.uniform(5, 22)))
                (Path(directory) / hashlib.sha256(content).hexdigest()).write_bytes(content)
            self.append_record("accepted", run_courier("send", "-d", self.disk / "station", "--json", *Path(directory).iterdir()))
        (self.records / "custody.new").write_text(self.list_files("relay"))
        (self.records / "custody.new").replace(self.records / "custody")

    def connect_relay(self, role: str) -> None:
        run_courier("connect", "-d", self.disk / "relay", ADDRESSES[role])

    def apply_load(self) -> None:
        """The relay meets the base after a random delay, so that some cuts find a backlog on it."""
        self.connect_relay("station")
        for duration_s in (random.uniform(0, 10), MAX_LOAD_S):
            deadline = time.monotonic() + duration_s
            while time.monotonic() < deadline:
                self.send_batch()
            self.connect_relay("base")

    def finish_delivery(self) -> None:
        self.connect_relay("station")
        self.connect_relay("base")
        run_courier("wait", "-d", self.disk / "station", "--until", "delivered", "--timeout", "2m")
        accepted = {file["path"] for file in parse_files(self.read_record("accepted")).values()}
        if missing := accepted - self.empty_output():
            sys.exit(f"violation: {len(missing)} accepted files were not delivered")
        print(f"all {len(accepted)} accepted files were delivered intact and once")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="courier must be on PATH.")
    parser.add_argument("disk", type=Path, help="directory on the disk that loses power")
    parser.add_argument("records", type=Path, help="directory that keeps every write across the cut")
    parser.add_argument("--finish", action="store_true")
    args = parser.parse_args()
    check = Check(args.disk, args.records)
    if not (args.records / "fleet").exists():
        check.enroll_nodes()
    with contextlib.ExitStack() as daemons:
        for role in ADDRESSES:
            daemons.enter_context(check.start_node(role))
        check.check_recovery()
        if args.finish:
            check.finish_delivery()
        else:
            check.apply_load()


if __name__ == "__main__":
    main()
