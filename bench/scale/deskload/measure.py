#!/usr/bin/env python3
"""Run time_interfaces.py, which gets the other flags, on a base that deskload has filled, while a real station delivers files to it."""

import argparse
import contextlib
import json
import os
import subprocess
import threading
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any


@contextlib.contextmanager
def run_node(courier: str, directory: Path) -> Iterator[subprocess.Popen[bytes]]:
    with open(directory.with_suffix(".log"), "ab") as log:
        process = subprocess.Popen([courier, "run", "-d", directory, "--no-discovery", "--listen", "127.0.0.1:0", "--status-listen", "127.0.0.1:0"], stdout=log, stderr=log)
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


def print_usage(label: str, process: subprocess.Popen[bytes]) -> None:
    status = dict(line.split(":", 1) for line in Path(f"/proc/{process.pid}/status").read_text().splitlines())
    resident, peak = (int(status[key].split()[0]) // 1024 for key in ("VmRSS", "VmHWM"))
    cpu_seconds = sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().split()[13:15])) / 100
    print(f"{label}: RSS {resident} MiB, peak {peak} MiB, {cpu_seconds:.0f} CPU s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("courier")
    parser.add_argument("directory", type=Path, help="has the node directories base and live, a station")
    parser.add_argument("--files-per-second", type=int, default=2000)
    parser.add_argument("--warm-up", type=float, default=12, help="seconds between the first page and the other requests")
    options, timing_arguments = parser.parse_known_args()
    base = options.directory / "base"

    def get_status() -> dict[str, Any]:
        return json.loads(subprocess.run([options.courier, "status", "--json", "-d", base], check=True, capture_output=True).stdout)

    start = time.monotonic()
    with run_node(options.courier, base) as process:
        print_usage(f"ready after {time.monotonic() - start:.2f} s", process)
        status = get_status()
        print_usage(f"first status after {time.monotonic() - start:.2f} s", process)
        urllib.request.urlopen(status["status_url"]).read()
        print_usage(f"first page after {time.monotonic() - start:.2f} s", process)
        with run_node(options.courier, options.directory / "live"):
            subprocess.run([options.courier, "connect", "-d", options.directory / "live", status["listen_address"]], check=True, capture_output=True)
            stopped = threading.Event()
            sender = threading.Thread(target=send_files, args=(options.courier, options.directory, options.files_per_second, stopped))
            sender.start()
            try:
                time.sleep(options.warm_up)
                subprocess.run([Path(__file__).parent.parent / "time_interfaces.py", options.courier, base, *timing_arguments], check=True)
            finally:
                stopped.set()
                sender.join()
        print_usage(f"{get_status()['delivered_files'] - status['delivered_files']} files delivered in {time.monotonic() - start:.0f} s", process)


if __name__ == "__main__":
    main()
