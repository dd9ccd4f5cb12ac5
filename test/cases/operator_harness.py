"""Nodes as processes, contacts through a loopback proxy, and the procedures of docs/runbook.md.

COURIER names the binary. CONTROL=1 makes a case omit its trigger. Exit code 2 means that the setup failed.
"""

import atexit
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, NoReturn

BINARY = os.path.abspath(os.environ["COURIER"])
IS_CONTROL = os.environ.get("CONTROL") == "1"
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="courier-case-"))
SOURCE_DIRECTORY = WORK_DIRECTORY / "sources"
UPLOAD_DIRECTORY = WORK_DIRECTORY / "uploads"
UPLINK_FLAG = WORK_DIRECTORY / "uplink-enabled"
HOOK_SCRIPT = (
    f'test -e {UPLINK_FLAG} || exit 1; test "$COURIER_IS_MISSING" = true && exit 0; '
    f'target="{UPLOAD_DIRECTORY}/$COURIER_PATH"; mkdir -p "$(dirname "$target")" && cp "$COURIER_DESTINATION" "$target"'
)
# The hook fails until UPLINK_FLAG exists, and then copies each file to UPLOAD_DIRECTORY/COURIER_PATH.
HOOK_CONFIG = f"delivery_hook = {json.dumps(['/bin/sh', '-c', HOOK_SCRIPT])}\n"
NODES: list["Node"] = []
MOUNT_POINTS: list[Path] = []
os.chdir(WORK_DIRECTORY)
SOURCE_DIRECTORY.mkdir()


@atexit.register
def release_resources() -> None:
    for node in NODES:
        node.stop_daemon(signal.SIGKILL)
    os.chdir("/")
    while MOUNT_POINTS:
        subprocess.run(["umount", MOUNT_POINTS.pop()], check=False)
    if not os.environ.get("KEEP_WORK_DIRECTORY"):
        shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)


def report_setup_error(*error: Any) -> None:
    traceback.print_exception(*error)
    sys.stdout.flush()
    release_resources()
    os._exit(2)


sys.excepthook = report_setup_error
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def report_verdict(is_correct: object, description: str) -> NoReturn:
    print(("PASS: " if is_correct else "FAIL: ") + description, flush=True)
    sys.exit(0 if is_correct else 1)


def run_courier(*arguments: object, check: bool = True, stdin: str = "") -> subprocess.CompletedProcess[str]:
    result = subprocess.run([BINARY, *map(str, arguments)], input=stdin, capture_output=True, text=True, errors="replace", timeout=600)
    if check and result.returncode != 0:
        raise RuntimeError(f"{arguments}: exit code {result.returncode}: {result.stdout[-1500:]}{result.stderr[-600:]}")
    return result


def wait_until(condition: Callable[[], object], timeout_seconds: float = 60) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def require_condition(condition: Callable[[], object], description: str, timeout_seconds: float = 60) -> None:
    if not wait_until(condition, timeout_seconds):
        raise RuntimeError(f"timeout after {timeout_seconds} s: {description}")


def mount_image(mount_point: Path, size_bytes: int, *mkfs_command: str) -> Path:
    """Mounts a new file system at mount_point, and returns its image file. It needs root."""
    image = WORK_DIRECTORY / f"{mount_point.name}.image"
    with open(image, "wb") as file:
        file.truncate(size_bytes)
    subprocess.run([*mkfs_command, image], check=True, capture_output=True)
    mount_point.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
    MOUNT_POINTS.append(mount_point)
    return image


def write_source(path: str, content: bytes) -> Path:
    source = SOURCE_DIRECTORY / path
    source.parent.mkdir(parents=True, exist_ok=True)
    source.write_bytes(content)
    return source


def read_file(path: Path) -> bytes | None:
    return path.read_bytes() if path.is_file() else None


def list_tree(directory: Path) -> list[str]:
    return sorted(str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file())


def generate_content(size_bytes: int = 50_000) -> bytes:
    return random.randbytes(size_bytes)


class Node:
    def __init__(self, name: str, role: str, config: str = "", is_started: bool = True) -> None:
        self.name, self.role, self.directory = name, role, WORK_DIRECTORY / name
        self.process: subprocess.Popen[bytes] | None = None
        self.port = 0
        if not os.path.exists("fleet"):
            run_courier("init", "fleet", "fleet")
        self.directory.mkdir(exist_ok=True)
        (self.directory / "courier.toml").write_text(config)
        run_courier("init", "node", self.directory, "--fleet", "fleet", "--name", name, "--role", role)
        NODES.append(self)
        if is_started:
            self.start_daemon()

    def start_daemon(self, binary: str = BINARY, timeout_seconds: int = 60) -> None:
        flags = ["--no-discovery", "--status-listen", "", "--listen", "127.0.0.1:0"]
        with open(WORK_DIRECTORY / f"{self.name}.log", "a") as log:
            self.process = subprocess.Popen([binary, "run", "-d", str(self.directory), *flags], stdout=log, stderr=log)
        self.run_command("wait", "--until", "ready", "--timeout", f"{timeout_seconds}s")
        self.port = int(self.get_status()["listen_address"].rsplit(":", 1)[1])

    def stop_daemon(self, signal_number: int = signal.SIGTERM) -> None:
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal_number)
            self.process.wait()

    def run_command(self, *arguments: object, check: bool = True, stdin: str = "") -> subprocess.CompletedProcess[str]:
        return run_courier(*arguments, "-d", self.directory, check=check, stdin=stdin)

    def send_file(self, path: str, content: bytes, *flags: str) -> str:
        """Writes and sends a source, and returns its file ID."""
        output = self.run_command("send", "--json", "--root", SOURCE_DIRECTORY, *flags, write_source(path, content)).stdout
        return json.loads(output)["id"]

    def get_status(self) -> dict[str, Any]:
        return json.loads(self.run_command("status", "--json", check=False).stdout or "{}")

    def list_files(self, *arguments: object) -> list[dict[str, Any]]:
        return [json.loads(line) for line in self.run_command("files", "--json", *arguments, check=False).stdout.splitlines()]

    def list_warnings(self) -> list[str]:
        return sorted({warning["code"] for warning in self.get_status().get("warnings") or []})

    def list_contacts(self, peer: "Node") -> list[dict[str, Any]]:
        return [contact for contact in self.get_status().get("contacts") or [] if contact["peer"] == peer.name]

    def visit_nodes(self, *peers: "Node", timeout_seconds: float = 30) -> None:
        """Runs one contact with each peer, until both sides report it as done twice in a row."""
        for peer in peers:
            link = Link(self, peer)
            wait_until(lambda: link.has_ended or link.is_done() and not time.sleep(0.3) and link.is_done(), timeout_seconds)
            link.close()

    def run_recover(self, *flags: object, is_printed: bool = True) -> subprocess.CompletedProcess[str]:
        result = self.run_command("recover", *flags, check=False)
        if is_printed:
            print(f"$ courier recover -d {self.name} {' '.join(map(str, flags))}  # exit code {result.returncode}")
            print(result.stdout + result.stderr, end="", flush=True)
        return result

    def restore_backup(self, backup_directory: str, *recover_flags: object) -> None:
        """Follows docs/runbook.md#recover-a-node up to the start of the node."""
        self.stop_daemon()
        subprocess.run(["mv", "-T", "--backup=numbered", self.directory, f"{self.directory}.damaged"], check=True)
        subprocess.run(["cp", "-a", backup_directory, self.directory], check=True)
        self.run_recover("--approve", "new-store,salvage", *recover_flags).check_returncode()
        self.start_daemon()

    def recover_until_done(self, make_round_trip: Callable[[], object], steps: str, max_trip_count: int = 6) -> subprocess.CompletedProcess[str]:
        """Runs `recover --approve steps` after each round trip until it exits 0, and returns the last result."""
        for _ in range(max_trip_count):
            make_round_trip()
            result = self.run_recover("--approve", steps)
            if result.returncode == 0:
                break
        return result


class Link:
    def __init__(self, dialer: Node, peer: Node) -> None:
        self.dialer, self.peer, self.has_ended = dialer, peer, False
        self.sockets = [socket.create_server(("127.0.0.1", 0))]
        threading.Thread(target=self.accept_connection, daemon=True).start()
        if dialer.run_command("connect", f"127.0.0.1:{self.sockets[0].getsockname()[1]}", check=False).returncode:
            self.has_ended = True

    def accept_connection(self) -> None:
        try:
            self.sockets.append(self.sockets[0].accept()[0])
            self.sockets.append(socket.create_connection(("127.0.0.1", self.peer.port)))
        except OSError:
            return self.shut_down_sockets()
        threading.Thread(target=self.copy_bytes, args=self.sockets[1:], daemon=True).start()
        self.copy_bytes(self.sockets[2], self.sockets[1])

    def copy_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 18):
                destination.sendall(data)
        self.shut_down_sockets()

    def shut_down_sockets(self) -> None:
        self.has_ended = True
        for open_socket in self.sockets:
            with suppress(OSError):
                open_socket.shutdown(socket.SHUT_RDWR)

    def list_views(self) -> list[list[dict[str, Any]]]:
        return [self.dialer.list_contacts(self.peer), self.peer.list_contacts(self.dialer)]

    def is_done(self) -> bool:
        return all(view and view[0]["done"] for view in self.list_views())

    def close(self) -> None:
        self.shut_down_sockets()
        wait_until(lambda: not any(self.list_views()), 20)
        for open_socket in self.sockets:
            open_socket.close()
