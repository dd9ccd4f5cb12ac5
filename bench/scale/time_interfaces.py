#!/usr/bin/env python3
"""Time the commands and pages of a running node, and print one line for each.

A line has the seconds of the first and of the slowest later request, the lines of output, and a note if a request
failed or was ended at the timeout. Without --fleet, nothing changes the node.
"""

import argparse
import contextlib
import datetime
import gzip
import json
import re
import shlex
import subprocess
import tempfile
import threading
import time
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path, PurePosixPath
from typing import IO, Any

Result = tuple[int, str]  # the lines of output, and a note


class Node:
    def __init__(self, courier: str, directory: Path, timeout_seconds: float) -> None:
        self.courier, self.directory, self.timeout_seconds = courier, directory, timeout_seconds

    @contextlib.contextmanager
    def start_command(self, arguments: list[str], errors: IO[bytes] | None = None) -> Iterator[subprocess.Popen[bytes]]:
        with subprocess.Popen([self.courier, *arguments, "-d", self.directory], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=errors) as process:
            timer = threading.Timer(self.timeout_seconds, process.kill)
            timer.start()
            try:
                yield process
            finally:
                timer.cancel()
                process.kill()

    def run_command(self, arguments: list[str]) -> Result:
        with tempfile.TemporaryFile() as errors, self.start_command(arguments, errors) as process:
            line_count = sum(chunk.count(b"\n") for chunk in iter(lambda: process.stdout.read1(1 << 20), b""))
            exit_code = process.wait()
            errors.seek(0)
            message = b"".join(errors.read().splitlines()[-1:]).decode(errors="replace")[:80]
        return line_count, "" if exit_code == 0 else "TIMEOUT" if exit_code < 0 else f"exit {exit_code}: {message}"

    def get_first_file(self, state: str) -> dict[str, Any]:
        with self.start_command(["files", "--json", "--state", state]) as process:
            return json.loads(process.stdout.readline() or "{}")

    def fetch_page(self, url: str) -> Result:
        try:
            with urllib.request.urlopen(urllib.request.Request(url, headers={"Accept-Encoding": "gzip"}), timeout=self.timeout_seconds) as response:
                body = response.read()
        except OSError as error:
            return 0, str(error)
        return (gzip.decompress(body) if body.startswith(b"\x1f\x8b") else body).count(b"\n"), f"{len(body) / 1e3:.0f} kB"


def list_patterns(file: dict[str, Any]) -> list[str]:
    """Return the ways in which an operator names file: by ID, path, name, a glob of the name, and a glob of the path."""
    if not file.get("path"):
        return [file["id"]] if file else []
    path = PurePosixPath(file["path"])
    return [file["id"], str(path), path.name, f"*{path.stem[1:]}.*", str(path.with_name(path.stem[:-1] + "*"))]


def list_reading_commands(status: dict[str, Any], station: str, pending: dict[str, Any], delivered: dict[str, Any], day: str, scratch: Path) -> list[list[str]]:
    next_day = str(datetime.date.fromisoformat(day) + datetime.timedelta(days=1))
    commands = ["status", "status --json", "status --brief", "status --fleet", "wait --until ready", "plan list", "config check", "files --by-day", "files --sets",
                "files --state expired", "files --reason holders_missing", "files --since 1s", "files no-such-name", "files '*.xyz'", "files '*[#%]'"]
    commands += [shlex.join(["files", pattern]) for pattern in list_patterns(pending) + list_patterns(delivered)]
    if status["role"] == "relay":
        commands += ["stay"]
    if status["role"] == "base":
        name = shlex.quote(PurePosixPath(delivered.get("path", "no-such-name")).name)
        commands += [f"files --by-day --station {station}", f"files --by-day {name}", "files --stalled", "request list", "legs", "legs --by node", "group status",
                     f"config show {station}", f"ack export {station}", f"verify --ignore-missing {name}", f"checksums {name}", f"prune {name}", "prune",
                     f"scenario export {scratch}/scenario", f"files --station {station}", f"files --since {day} --until {next_day}", "checksums", "events --json"]
    return [shlex.split(command) for command in [*commands, "files --json", "files"]]


def list_writing_commands(status: dict[str, Any], station: str, pending: dict[str, Any], delivered: dict[str, Any], fleet: Path, scratch: Path) -> list[list[str]]:
    relay = next((member["name"] for member in status["fleet"] if member["role"] == "relay"), "")
    source = scratch / f"timed-{time.time_ns()}.txt"
    source.write_text("timed\n")
    commands = [["recover"]]
    if status["role"] == "relay":
        return [*commands, ["trip", "--next", station, "--arrive", "3h"], ["trip", "--cancel"]]
    commands += [["relay", "mark", relay, state] for state in ("lost", "active") if relay]
    if status["role"] == "station":
        # Only the first of these expires the file. The others search as long, and then fail.
        return [*commands, ["send", str(source)], *(["expire", "--yes", pattern] for pattern in list_patterns(pending)[2:])]
    commands += [["request", "expedite", pattern] for pattern in list_patterns(pending)] + [["request", "resend", pattern] for pattern in list_patterns(delivered)]
    return [*commands, ["request", "list"], ["push", "--fleet", str(fleet), "--to", station, str(source)], ["push", "--fleet", str(fleet), "--to", "all", str(source)],
            ["log", "--fleet", str(fleet), "--request", station], ["confirm"], ["backup", str(scratch / "backup")]]


def list_pages(status: dict[str, Any], station: str, files: list[dict[str, Any]], day: str) -> list[str]:
    searches = ["no-such-name", *(PurePosixPath(file["path"]).name for file in files if file.get("path"))]
    pages = ["", "status.json", "metrics", "drive", "fleet", "fleet?q=e&sort=name", "files", f"files?day={day}", "files?state=accepted", "files?reason=holders_missing"]
    if status["role"] == "base":
        pages += ["stations", "stations?sort=latency", f"files?station={station}", "files?stalled"]
    return pages + [f"files?q={urllib.parse.quote(text)}" for text in searches]


def print_row(name: str, request: Callable[[], Result], repeat_count: int) -> None:
    durations: list[float] = []
    while len(durations) < repeat_count and sum(durations) < 5:
        start = time.monotonic()
        line_count, note = request()
        durations.append(time.monotonic() - start)
    later = f"{max(durations[1:]):7.2f}" if durations[1:] else ""
    print(f"{durations[0]:7.2f} {later:7} {line_count:9}  {name}  {note}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("courier")
    parser.add_argument("directory", type=Path, help="the node directory")
    parser.add_argument("--repeats", type=int, default=3, help="requests of each kind, until they have taken 5 s")
    parser.add_argument("--timeout", type=float, default=10, help="seconds after which a request is ended")
    parser.add_argument("--only", default="", help="a regular expression that selects the lines")
    parser.add_argument("--fleet", type=Path, help="the fleet directory; also run the commands that change the node, such as expire")
    options = parser.parse_args()
    node = Node(options.courier, options.directory, options.timeout)
    status = json.loads(subprocess.run([options.courier, "status", "--json", "-d", options.directory], check=True, stdout=subprocess.PIPE).stdout)
    pending, delivered = (node.get_first_file(state) for state in ("accepted", "delivered"))
    station = (pending or delivered).get("station") or next((member["name"] for member in status["fleet"] if member["role"] == "station"), status["name"])
    day = (delivered or pending).get("accepted_at", status["time"])[:10]
    print(f"{status['role']} {status['name']}: {status['pending_files']} pending and {status['delivered_files']} delivered files, {len(status['fleet'])} other nodes")
    print("  first   later     lines", flush=True)
    with tempfile.TemporaryDirectory() as scratch:
        rows = [(f"/{page}", lambda page=page: node.fetch_page(status["status_url"] + page), options.repeats)
                for page in list_pages(status, station, [pending, delivered], day) if "status_url" in status]
        commands = [(command, 1 if command[0] == "scenario" else options.repeats) for command in list_reading_commands(status, station, pending, delivered, day, Path(scratch))]
        if options.fleet:
            commands += [(command, 1) for command in list_writing_commands(status, station, pending, delivered, options.fleet, Path(scratch))]
        rows += [(shlex.join(command), lambda command=command: node.run_command(command), repeat_count) for command, repeat_count in commands]
        for row in rows:
            if re.search(options.only, row[0]):
                print_row(*row)


if __name__ == "__main__":
    main()
