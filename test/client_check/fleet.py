"""Nodes as real processes on loopback, and contacts through a proxy that can cut them."""

import json
import os
import random
import re
import signal
import socket
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

Row = dict[str, Any]
START_TIME = time.monotonic()


def log_message(message: str) -> None:
    print(f"{time.monotonic() - START_TIME:6.1f} {message}", flush=True)


def wait_until(condition: Callable[[], object], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


class Node:
    def __init__(self, binary: str, root: Path, name: str, role: str, directory: Path | None = None, settings: str = "") -> None:
        self.binary, self.root, self.name, self.role, self.settings = binary, root, name, role, settings
        self.directory = directory or root / name
        self.log_path = root / f"{name}.log"
        self.process: subprocess.Popen[bytes] | None = None
        self.port = 0
        self.lock = threading.RLock()
        subprocess.run([binary, "init", "node", self.directory, "--fleet", root / "fleet", "--name", name, "--role", role], check=True, capture_output=True)
        (self.directory / "courier.toml").write_text(settings)

    def start_daemon(self) -> None:
        with self.log_path.open("ab") as log:
            offset = log.tell()
            arguments = [self.binary, "run", "-d", str(self.directory), "--no-discovery", "--listen", "127.0.0.1:0"]
            self.process = process = subprocess.Popen(arguments, stderr=log, env={**os.environ, "GOMAXPROCS": "4"})

        def find_port() -> re.Match[bytes] | None:
            return re.search(rb"node started.*listen_address=127.0.0.1:(\d+)", self.log_path.read_bytes()[offset:])

        wait_until(lambda: find_port() or process.poll() is not None, 180)
        match = find_port()
        if not match:
            raise RuntimeError(f"{self.name} did not start: {self.log_path.read_bytes()[-600:]!r}")
        self.port = int(match[1])

    def stop_daemon(self, signal_number: int = signal.SIGKILL) -> None:
        self.port = 0
        if self.process:
            self.process.send_signal(signal_number)
            self.process.wait()
            self.process = None

    def run_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.binary, *map(str, arguments), "-d", str(self.directory)], capture_output=True, text=True, timeout=600)

    def query_rows(self, *arguments: object) -> tuple[int, list[Row]]:
        result = self.run_command(*arguments, "--json")
        if result.returncode:
            with (self.root / "commands.log").open("a") as log:
                log.write(f"{self.name} {arguments[:4]} {result.returncode} {result.stderr[-300:]!r}\n")
        return result.returncode, [json.loads(line) for line in result.stdout.splitlines() if line.endswith("}")]

    def get_status(self) -> Row:
        rows = self.query_rows("status")[1]
        return rows[0] if rows else {}


def make_contact(source: Node, target: Node, counts: Counter[str], max_seconds: float, max_bytes: float = 1e18, flags: tuple[str, ...] = ()) -> None:
    """Connects source to target, and cuts the connection after max_seconds, max_bytes or once the contact is idle and done."""
    if not source.port or not target.port:
        return
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(5)
        arguments = [source.binary, "connect", "-d", str(source.directory), *flags, f"127.0.0.1:{listener.getsockname()[1]}"]
        dialer = subprocess.Popen(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            with listener.accept()[0] as near, socket.create_connection(("127.0.0.1", target.port), 5) as far:
                counts["contacts"] += 1
                deadline, is_active = time.monotonic() + max_seconds, threading.Event()
                remaining_bytes = [max_bytes]

                def copy_bytes(reader: socket.socket, writer: socket.socket) -> None:
                    try:
                        while remaining_bytes[0] > 0 and (data := reader.recv(int(min(1 << 20, remaining_bytes[0])) + 1)):
                            remaining_bytes[0] -= len(data)
                            writer.sendall(data)
                            if len(data) > 200:
                                is_active.set()
                    except (OSError, ValueError):
                        pass

                threads = [threading.Thread(target=copy_bytes, args=pair) for pair in [(near, far), (far, near)]]
                for connection in near, far:
                    connection.settimeout(None)
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                for thread in threads:
                    thread.start()
                while time.monotonic() < deadline and all(thread.is_alive() for thread in threads):
                    is_active.clear()
                    time.sleep(0.3)
                    is_idle = not is_active.is_set() and dialer.poll() is not None
                    if is_idle and source.run_command("wait", "--until", "contact-done", "--timeout", "200ms").returncode == 0:
                        break
                else:
                    counts["cut contacts"] += 1
                for connection in near, far:
                    try:
                        connection.shutdown(socket.SHUT_RDWR)
                    except OSError:
                        pass
                for thread in threads:
                    thread.join()
        except OSError:
            counts["failed dials"] += 1
        dialer.kill()
        dialer.wait()


def damage_file(path: Path, generator: random.Random) -> str:
    size = path.stat().st_size
    kind = generator.choice(["overwrite", "overwrite", "zero", "truncate", "delete"]) if size else "delete"
    if kind == "delete":
        path.unlink()
    elif kind == "truncate":
        os.truncate(path, generator.randrange(size))
    else:
        with path.open("r+b") as file:
            for _ in range(generator.randint(1, 6)):
                offset = generator.randrange(size)
                file.seek(offset if kind == "overwrite" else offset & ~4095)
                file.write(generator.randbytes(min(9, size - offset)) if kind == "overwrite" else bytes(min(4096, size - file.tell())))
    return f"{kind} {path.name}"
