"""Nodes as processes, and a relay that visits them one after the other. COURIER names the binary."""
from __future__ import annotations

import atexit
import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

BINARY = os.path.abspath(os.environ["COURIER"])
ROOT = Path(tempfile.mkdtemp(prefix="courier-case-"))
atexit.register(shutil.rmtree, ROOT, ignore_errors=True)


def run_courier(*arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=150, check=check, cwd=ROOT)


class Node:
    def __init__(self, name: str, role: str, config: str = "") -> None:
        self.directory = ROOT / name
        run_courier("init", "node", name, "--fleet", "fleet", "--name", name, "--role", role)
        (self.directory / "courier.toml").write_text('status_listen = ""\n' + config)
        self.start_daemon()
        atexit.register(self.stop_daemon)

    def start_daemon(self) -> None:
        command = [BINARY, "run", "-d", str(self.directory), "--no-discovery", "--listen", "127.0.0.1:0"]
        self.process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        self.run_command("wait", "--until", "ready", "--timeout", "120s")

    def stop_daemon(self) -> None:
        self.process.terminate()
        self.process.wait()

    def run_command(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        return run_courier(*arguments, "-d", self.directory, check=check)

    def read_rows(self, command: str) -> list[dict[str, Any]]:
        return [json.loads(line) for line in self.run_command(command, "--json").stdout.splitlines()]

    def list_warnings(self) -> list[str]:
        return [warning["code"] for warning in self.read_rows("status")[0]["warnings"]]

    def visit_nodes(self, *peers: Node) -> None:
        """Stay with each peer until the contact is done. A restart ends the contact."""
        for peer in peers:
            self.run_command("connect", peer.read_rows("status")[0]["listen_address"])
            for node in self, peer:
                node.run_command("wait", "--until", "contact-done", "--timeout", "120s")
            self.stop_daemon()
            self.start_daemon()


def write_source(path: str, data: bytes, modified_at: int) -> Path:
    source = ROOT / "sources" / path
    source.parent.mkdir(parents=True, exist_ok=True)
    source.write_bytes(data)
    os.utime(source, (modified_at, modified_at))
    return source
