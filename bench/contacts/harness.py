"""Shared code of the data path measurements: a private network namespace, nodes and samplers."""

from __future__ import annotations

import argparse
import contextlib
import copy
import filecmp
import http.client
import json
import os
import random
import shutil
import ssl
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Self

from mix import write_mix

FIRST_PORT = 22000
MAX_CONNECTION_IDLE_S = 3
CLOCK_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def limit_link_rate(rate_mbit: int) -> None:
    """Caps the sum of all traffic on the namespace's loopback, like one shared radio. 0 removes the cap."""
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], capture_output=True)
    if rate_mbit:
        run_command("tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", f"{rate_mbit}mbit", "burst", "512kb", "latency", "20ms")


def limit_port_rates(ports: list[int], rate_mbit: int) -> None:
    """Caps the connections to each of ports separately, like links that share nothing."""
    commands = ["qdisc replace dev lo root handle 1: htb"]
    for index, port in enumerate(ports, 1):
        commands.append(f"class add dev lo parent 1: classid 1:{index:x} htb rate {rate_mbit}mbit burst 256kb quantum 65536")
        for field in ("sport", "dport"):
            commands.append(f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip {field} {port} 0xffff flowid 1:{index:x}")
    run_command("tc", "-batch", "-", input="\n".join(commands) + "\n")


def read_link_bytes() -> int:
    return int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])


def run_command(*arguments: object, **options: Any) -> str:
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True, text=True, **options)
    if result.returncode:
        raise SystemExit(f"{arguments} exited with {result.returncode}: {result.stderr[-2000:]}")
    return result.stdout


def split_cores(core_count: int) -> tuple[list[int], list[int]]:
    """Returns two sets of core_count cores of the affinity mask. They are disjoint if the mask is large enough."""
    cores = sorted(os.sched_getaffinity(0))
    return cores[:core_count], (cores[core_count:] + cores)[:core_count]


def list_files(directory: Path) -> list[Path]:
    return sorted(path for path in Path(directory).rglob("*") if path.is_file())


def count_bytes(directory: Path) -> int:
    return sum(path.stat().st_size for path in list_files(directory))


def write_random_files(directory: Path, total_bytes: int, file_bytes: int) -> None:
    directory.mkdir()
    pool = random.Random(1).randbytes(64 << 20)
    for index in range(total_bytes // file_bytes):
        with (directory / f"{index}.bin").open("wb") as output:
            while (remaining_bytes := file_bytes - output.tell()) > 0:
                offset = random.randrange(32 << 20)
                output.write(memoryview(pool)[offset : offset + min(remaining_bytes, 32 << 20)])


def verify_copy(source_directory: Path, copy_directory: Path) -> None:
    for path in list_files(source_directory):
        if not filecmp.cmp(path, Path(copy_directory) / path.relative_to(source_directory), shallow=False):
            raise SystemExit(f"the copy of {path} in {copy_directory} differs")


def wait_until(predicate: Callable[[], object], timeout_s: float = 1800, interval_s: float = 0.05) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise SystemExit(f"timeout after {timeout_s} s")
        time.sleep(interval_s)


def read_cpu_seconds(process_id: int) -> tuple[float, float]:
    """Returns the user and the system time."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) / CLOCK_TICKS_PER_SECOND, int(fields[12]) / CLOCK_TICKS_PER_SECOND


class Node:
    def __init__(self, fleet: Fleet, name: str, role: str, port: int) -> None:
        self.fleet, self.name, self.port = fleet, name, port
        self.directory = fleet.directory / name
        self.process: subprocess.Popen[bytes] | None = None
        self.connection: http.client.HTTPSConnection | None = None
        self.last_call_time = 0.0
        run_command(fleet.binary, "init", "node", self.directory, "--fleet", fleet.directory / "fleet", "--name", name, "--role", role)
        (self.directory / "courier.toml").write_text(f'discovery = false\nstatus_listen = ""\npolicy = "{fleet.policy}"\n')

    def start(self, cores: list[int]) -> Self:
        self.cores, self.connection = cores, None
        with open(self.fleet.directory / f"{self.name}.log", "a") as log_file:
            self.process = subprocess.Popen(
                [
                    "taskset",
                    "-c",
                    ",".join(map(str, cores)),
                    self.fleet.binary,
                    "run",
                    "-d",
                    self.directory,
                    "--no-discovery",
                    "--listen",
                    f"127.0.0.1:{self.port}",
                ],
                stderr=log_file,
            )
        self.run_cli("wait", "--until", "ready", "--timeout", "2m")
        return self

    def stop(self) -> None:
        if self.process:
            self.process.terminate()
            self.process.wait()
            self.process = None

    def get_process_id(self) -> int:
        assert self.process, f"{self.name} is not running"
        return self.process.pid

    def run_cli(self, command: str, *arguments: object) -> str:
        return run_command(self.fleet.binary, command, "-d", self.directory, *arguments)

    def call_api(self, endpoint: str, request: object) -> Any:
        """Calls the node's local API, which costs less than one process per sample."""
        if self.connection is None or time.monotonic() - self.last_call_time > MAX_CONNECTION_IDLE_S:
            access = json.loads((self.directory / "api.json").read_text())
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            self.connection, self.token = http.client.HTTPSConnection("127.0.0.1", access["port"], context=context), access["token"]
        self.connection.request("POST", f"/v1/{endpoint}", json.dumps(request), {"Authorization": f"Bearer {self.token}"})
        frame = json.loads(self.connection.getresponse().read().splitlines()[0])
        self.last_call_time = time.monotonic()
        if "error" in frame:
            raise SystemExit(f"{self.name}: {endpoint}: {frame['error']}")
        return frame.get("item")

    def open_client(self) -> Self:
        """Returns this node with an API connection of its own, for another thread."""
        client = copy.copy(self)
        client.connection = None
        return client

    def get_status(self) -> dict[str, Any]:
        return self.call_api("status", {})

    def get_contacts(self) -> list[dict[str, Any]]:
        return self.call_api("contacts", {}) or []

    def is_done(self) -> bool:
        contacts = self.get_contacts()
        return bool(contacts) and all(contact["done"] for contact in contacts)

    def connect_to(self, peer: Node) -> None:
        self.call_api("connect", f"127.0.0.1:{peer.port}")

    def disconnect_from(self, peer: Node) -> None:
        self.call_api("disconnect", peer.name)
        wait_until(lambda: all(contact["peer"] != self.name for contact in peer.get_contacts()))

    def wait_until_idle(self, max_cpu_s: float = 0.04) -> None:
        """Returns once the node has used at most max_cpu_s in 2 s, so that it has finished compressing."""
        previous_s, cpu_s = -1.0, sum(read_cpu_seconds(self.get_process_id()))
        while cpu_s - previous_s > max_cpu_s:
            time.sleep(2)
            previous_s, cpu_s = cpu_s, sum(read_cpu_seconds(self.get_process_id()))

    def get_peak_rss_mib(self) -> int:
        return int(Path(f"/proc/{self.get_process_id()}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024


class Fleet:
    def __init__(self, binary: Path, directory: Path, policy: str) -> None:
        self.binary, self.directory, self.policy = binary, directory, policy
        self.nodes: list[Node] = []
        run_command(binary, "init", "fleet", directory / "fleet")

    def add_node(self, name: str, role: str) -> Node:
        self.nodes.append(Node(self, name, role, FIRST_PORT + len(self.nodes)))
        return self.nodes[-1]


def run_contact(dialer: Node, listener: Node) -> None:
    dialer.connect_to(listener)
    wait_until(lambda: dialer.is_done() and listener.is_done())
    dialer.disconnect_from(listener)


@contextlib.contextmanager
def open_fleet(args: argparse.Namespace, **mix_options: Any) -> Iterator[tuple[Fleet, Path]]:
    """Yields a fleet in TMPDIR and the input directory."""
    with tempfile.TemporaryDirectory() as name:
        input_directory = Path(args.input_directory or f"{name}/input").resolve()
        if not args.input_directory:
            write_mix(args.data_directory, input_directory, args.total_mb, args.large_file_mb, seed=args.seed, **mix_options)
        fleet = Fleet(args.binary, Path(name), args.policy)
        try:
            yield fleet, input_directory
        finally:
            for node in fleet.nodes:
                node.stop()


def transfer_pieces(name: str, sender: Node, receiver: Node) -> float:
    """Runs and reports one contact, and returns its payload rate in Gbit/s."""
    with PhaseMeter(name, [sender, receiver], 0.02) as meter:
        sender.connect_to(receiver)
        wait_until(receiver.is_done, interval_s=0.02)
    payload_bytes: int = receiver.get_contacts()[0]["received_payload_bytes"]
    rate_gbit = payload_bytes * 8e-9 / meter.wall_s
    meter.print_report(payload_bytes, f"= {rate_gbit:.1f} Gbit/s")
    sender.disconnect_from(receiver)
    return rate_gbit


def remove_node(node: Node) -> None:
    node.stop()
    shutil.rmtree(node.directory)


class PhaseMeter:
    """Measures the wall time of a block, the CPU time of nodes, and the states of their threads.

    A sample counts as computing if a thread is runnable, otherwise as disk if one is in uninterruptible sleep,
    and otherwise as waiting.
    """

    def __init__(self, name: str, nodes: list[Node], interval_s: float = 0.05) -> None:
        self.name, self.nodes, self.interval_s = name, nodes, interval_s
        self.state_counts = {node.name: {"R": 0, "D": 0, "S": 0} for node in nodes}
        self.stop_event = threading.Event()
        self.link_samples: list[tuple[float, int]] = []

    def sample_states(self) -> None:
        while not self.stop_event.wait(self.interval_s):
            self.link_samples.append((self.get_elapsed_s(), read_link_bytes() - self.start_link_bytes))
            for node in self.nodes:
                states, task_directory = set(), f"/proc/{node.get_process_id()}/task"
                for thread_id in os.listdir(task_directory):
                    with contextlib.suppress(OSError), open(f"{task_directory}/{thread_id}/stat", "rb", buffering=0) as stat_file:
                        states.add(stat_file.read(128).rpartition(b")")[2][1:2])
                self.state_counts[node.name]["R" if b"R" in states else "D" if b"D" in states else "S"] += 1

    def get_elapsed_s(self) -> float:
        return time.monotonic() - self.start_time

    def find_link_time_s(self, share: float) -> float:
        """Returns when share of the block's bytes had crossed the link."""
        return next(time_s for time_s, byte_count in self.link_samples if byte_count >= share * self.link_samples[-1][1])

    def __enter__(self) -> Self:
        self.start_cpu = [read_cpu_seconds(node.get_process_id()) for node in self.nodes]
        self.start_time, self.start_link_bytes = time.monotonic(), read_link_bytes()
        self.sampler = threading.Thread(target=self.sample_states, daemon=True)
        self.sampler.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.wall_s = self.get_elapsed_s()
        self.stop_event.set()
        self.sampler.join()
        self.cpu_s: dict[str, list[float]] = {}
        for node, start in zip(self.nodes, self.start_cpu):
            self.cpu_s[node.name] = [end - begin for begin, end in zip(start, read_cpu_seconds(node.get_process_id()))]

    def print_report(self, byte_count: int, note: str = "") -> None:
        print(f"{self.name}: {self.wall_s:.2f} s, {byte_count / 1e6:.0f} MB, {byte_count / 1e6 / self.wall_s:.1f} MB/s {note}")
        for node in self.nodes:
            counts, (user_s, system_s) = self.state_counts[node.name], self.cpu_s[node.name]
            total = max(sum(counts.values()), 1)
            print(
                f"    {node.name}: user {user_s:.2f} s, system {system_s:.2f} s, {(user_s + system_s) / self.wall_s:.2f} of {len(node.cores)} cores; "
                f"computing {counts['R'] / total:.0%}, disk {counts['D'] / total:.0%}, waiting {counts['S'] / total:.0%}; "
                f"peak RSS {node.get_peak_rss_mib()} MiB"
            )
