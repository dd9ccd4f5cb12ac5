#!/usr/bin/env python3
"""Time the pages and commands of a base that deskload has filled, while a real station delivers files to it."""

import argparse
import contextlib
import datetime
import gzip
import json
import os
import statistics
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path

TIMEOUT_SECONDS = 120


@contextlib.contextmanager
def run_node(courier: str, directory: Path) -> Iterator[subprocess.Popen[bytes]]:
    with open(directory.with_suffix(".log"), "ab") as log:
        process = subprocess.Popen([courier, "run", "-d", directory, "--no-discovery", "--listen", "127.0.0.1:0"], stdout=log, stderr=log)
    try:
        subprocess.run([courier, "wait", "-d", directory, "--until", "ready", "--timeout", "10m"], check=True)
        yield process
    finally:
        process.terminate()
        process.wait()


def send_files(courier: str, directory: Path, files_per_second: int, stopped: threading.Event) -> None:
    source = directory / "source"
    source.mkdir(exist_ok=True)
    while not stopped.is_set():
        deadline, batch = time.monotonic() + 1, source / str(time.time_ns())
        batch.mkdir()
        for index in range(files_per_second):
            (batch / f"{index}.dat").write_bytes(os.urandom(1000))
        subprocess.run([courier, "send", "-d", directory / "live", batch], check=True, capture_output=True)
        for path in batch.iterdir():
            path.unlink()
        batch.rmdir()
        stopped.wait(deadline - time.monotonic())


def fetch_page(url: str) -> bytes:
    """Return the bytes on the wire, for a client that accepts gzip as browsers and Prometheus do."""
    with urllib.request.urlopen(urllib.request.Request(url, headers={"Accept-Encoding": "gzip"}), timeout=TIMEOUT_SECONDS) as response:
        return response.read()


def print_row(name: str, request: Callable[[], bytes], repeat_count: int, pause_seconds: float) -> None:
    durations = []
    try:
        for _ in range(repeat_count):
            start = time.monotonic()
            body = request()
            durations.append(time.monotonic() - start)
            time.sleep(pause_seconds)
    except (urllib.error.URLError, TimeoutError, subprocess.SubprocessError) as error:
        print(f"{name:58} {type(error).__name__}", flush=True)
        return
    plain = gzip.decompress(body) if body.startswith(b"\x1f\x8b") else body
    print(f"{name:58} {durations[0]:7.2f} {statistics.median(durations):7.2f} {max(durations):7.2f} {len(body) / 1e3:9.0f} {len(plain) / 1e3:9.0f}", flush=True)


def print_usage(label: str, process: subprocess.Popen[bytes]) -> None:
    status = dict(line.split(":", 1) for line in Path(f"/proc/{process.pid}/status").read_text().splitlines())
    resident, peak = (int(status[key].split()[0]) // 1024 for key in ("VmRSS", "VmHWM"))
    cpu_seconds = sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().split()[13:15])) / 100
    print(f"{label}: RSS {resident} MiB, peak {peak} MiB, {cpu_seconds:.0f} CPU s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("courier")
    parser.add_argument("directory", type=Path, help="has the node directories base and live, a station")
    parser.add_argument("--files-per-second", type=int, default=200)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--pause", type=float, default=0.5, help="seconds between two requests")
    parser.add_argument("--warm-up", type=float, default=20, help="seconds between the first page and the other requests")
    options = parser.parse_args()
    base = options.directory / "base"

    def run_command(*arguments: str, directory: Path = base) -> bytes:
        return subprocess.run([options.courier, *arguments, "-d", directory], check=True, capture_output=True, timeout=TIMEOUT_SECONDS).stdout

    day = (datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=40)).strftime("%Y-%m-%d")
    pages = ["", "stations", "stations?sort=latency&page=4", "fleet", "fleet?q=ridge&sort=name", "files", "files?station=ridge-7", f"files?day={day}",
             "files?state=accepted", "files?reason=holders_missing", "files?stalled", "files?q=mseed", "files?q=no-such-name", "drive", "status.json", "metrics"]
    commands = [["status"], ["status", "--fleet"], ["files", "--by-day"], ["files", "--by-day", "--station", "ridge-7"], ["files", "--station", "ridge-7"],
                ["files", "--stalled"], ["files", "--sets"], ["files", "--json", "NZ.ridge-7.HHZ.0000003.mseed"], ["legs"]]
    start = time.monotonic()
    with run_node(options.courier, base) as process, run_node(options.courier, options.directory / "live"):
        print_usage(f"ready after {time.monotonic() - start:.1f} s", process)
        print(f"{'seconds, and kB on the wire and decoded':58}   first  median     max      wire   decoded")
        print_row("first status", lambda: run_command("status"), 1, 0)
        status = json.loads(run_command("status", "--json"))
        print_row("first page", lambda: fetch_page(status["status_url"]), 1, 0)
        run_command("connect", status["listen_address"], directory=options.directory / "live")
        stopped = threading.Event()
        sender = threading.Thread(target=send_files, args=(options.courier, options.directory, options.files_per_second, stopped))
        sender.start()
        try:
            time.sleep(options.warm_up)
            print_usage("warm", process)
            for page in pages:
                print_row("/" + page, lambda page=page: fetch_page(status["status_url"] + page), options.repeats, options.pause)
            for command in commands:
                print_row(" ".join(command), lambda command=command: run_command(*command), options.repeats, options.pause)
        finally:
            stopped.set()
            sender.join()
        delivered_count = json.loads(run_command("status", "--json"))["delivered_files"] - status["delivered_files"]
        print_usage(f"{delivered_count} files delivered in {time.monotonic() - start:.0f} s", process)


if __name__ == "__main__":
    main()
