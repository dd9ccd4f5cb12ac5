"""Real courier processes on loopback, with counters from /proc, for the scripts in this directory.

TMPDIR selects the file system, and COURIER_PORTS a range of ports such as 21000-21999. LOG_DIRECTORY
receives the start of the first daemons' logs.

LAYOUT selects the files. `uniform` has one size, and 10,000 files in each directory. `flat` has all in one directory.
`uneven` has lognormal sizes with the same mean. Half of its files are in one directory, a sixth in the next, and so on down
to directories of one file. Every 50th directory is urgent and every other third is bulk.
"""

import atexit
import http.client
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Callable

BINARY = os.path.abspath(sys.argv[1])
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="courier-scale-"))
NODES: list["Node"] = []
USED_PORTS: set[int] = set()
TLS_CONTEXT = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS_CONTEXT.check_hostname, TLS_CONTEXT.verify_mode = False, ssl.CERT_NONE  # The daemon's certificate is self-signed.
LAYOUT = os.environ.get("LAYOUT", "uniform")
SIZE_SIGMA = 1.5  # The median is a third of the mean, and one file in a thousand has over 33 times the mean.
PRIORITIES = ("urgent", "normal", "bulk")
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


@atexit.register
def release_resources() -> None:
    for node in NODES:
        node.stop_daemon()
    if log_directory := os.environ.get("LOG_DIRECTORY"):
        os.makedirs(log_directory, exist_ok=True)
        for node in NODES[:6]:
            if node.log_path.exists():
                with open(node.log_path, "rb") as log:
                    Path(log_directory, node.log_path.name).write_bytes(log.read(1 << 20))
    subprocess.run(["rm", "-rf", WORK_DIRECTORY], check=False)


def print_figures(label: str, **figures: Any) -> None:
    values = " ".join(f"{key}={round(value, 3) if isinstance(value, float) else value}" for key, value in figures.items())
    print(time.strftime("%H%M%S"), label, values, flush=True)


def run_courier(*arguments: Any, timeout_seconds: float = 3000) -> None:
    subprocess.run([BINARY, *map(str, arguments)], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, check=True, timeout=timeout_seconds)


def measure_seconds(action: Callable[[], Any]) -> float:
    start = time.monotonic()
    action()
    return time.monotonic() - start


def wait_until(condition: Callable[[], Any], timeout_seconds: float, interval_seconds: float = 0.01) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)
    return True


def allocate_port() -> int:
    first, last = map(int, os.environ.get("COURIER_PORTS", "21000-21999").split("-"))
    for port in random.sample(range(first, last + 1), last - first + 1):
        with socket.socket() as listener:
            if port not in USED_PORTS:
                try:
                    listener.bind(("127.0.0.1", port))
                except OSError:
                    continue
                USED_PORTS.add(port)
                return port
    raise RuntimeError(f"no free port in {first}-{last}")


def choose_directory_index(index: int, file_count: int) -> int:
    return {"uniform": index // 10_000, "flat": 0, "uneven": file_count // (file_count - index) - 1}[LAYOUT]


def get_path(index: int, file_count: int) -> str:
    """Returns the relative path of a file of write_files. In the uneven layout, it starts with the priority."""
    directory_index = choose_directory_index(index, file_count)
    if LAYOUT != "uneven":
        return f"day-{directory_index:04d}/{index % 10_000 if LAYOUT == 'uniform' else index:05d}.bin"
    priority = "urgent" if directory_index % 50 == 9 else "bulk" if directory_index % 3 == 1 else "normal"
    return f"{priority}/day-{directory_index:04d}/{index:08d}.bin"


def write_files(directory: Path, file_count: int, size_bytes: int, is_sparse: bool = False, generate_content: Callable[[int], bytes] = os.urandom) -> int:
    """Writes random files, or files of zeros that occupy no block, with a modification time one hour ago. Returns their bytes."""
    modified_at, sizes, total_bytes, parent = time.time() - 3600, random.Random(1), 0, ""
    for index in range(file_count):
        path = f"{directory}/{get_path(index, file_count)}"
        if parent != (parent := path.rpartition("/")[0]):
            os.makedirs(parent)
        file_bytes = round(size_bytes * sizes.lognormvariate(-SIZE_SIGMA**2 / 2, SIZE_SIGMA)) if LAYOUT == "uneven" else size_bytes
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644)
        if is_sparse:
            os.ftruncate(descriptor, file_bytes)
        else:
            os.write(descriptor, generate_content(file_bytes))
        os.utime(descriptor, (modified_at, modified_at))
        os.close(descriptor)
        total_bytes += file_bytes
    return total_bytes


def measure_disk_mib(directory: Path) -> int:
    return int(subprocess.run(["du", "-sm", directory], capture_output=True, check=False).stdout.split()[0])


class Node:
    def __init__(self, name: str, role: str, config: str = "", is_enrolled: bool = False) -> None:
        self.name, self.directory, self.log_path = name, WORK_DIRECTORY / name, WORK_DIRECTORY / f"{name}.log"
        self.address = self.status_address = ""
        self.process: subprocess.Popen[bytes] | None = None
        if not (WORK_DIRECTORY / "fleet").exists():
            run_courier("init", "fleet", WORK_DIRECTORY / "fleet")
        if not is_enrolled:
            run_courier("init", "node", self.directory, "--fleet", WORK_DIRECTORY / "fleet", "--name", name, "--role", role)
        with open(self.directory / "courier.toml", "a") as file:
            file.write(f"\n{config}\n")
        NODES.append(self)

    def start_daemon(self, *flags: str, has_status_page: bool = False) -> float:
        """Returns the seconds until the daemon is ready."""
        self.address = self.address or f"127.0.0.1:{allocate_port()}"
        if has_status_page:
            self.status_address = self.status_address or f"127.0.0.1:{allocate_port()}"
        command = [BINARY, "run", "-d", self.directory, "--no-discovery", "--listen", self.address, "--status-listen", self.status_address, *flags]
        start = time.monotonic()
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(command, stderr=log)
        self.run_command("wait", "--until", "ready", "--timeout", "600s")
        return time.monotonic() - start

    def stop_daemon(self, signal_number: int = signal.SIGKILL) -> None:
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal_number)
            self.process.wait()

    def destroy_node(self) -> None:
        self.stop_daemon()
        shutil.rmtree(self.directory)

    def run_command(self, *arguments: Any) -> None:
        run_courier(*arguments, "-d", self.directory)

    def call_api(self, endpoint: str, request: Any = None) -> Any:
        """Calls the node's local API, as the command line does, for the counters that need no diagnosis."""
        access = json.loads((self.directory / "api.json").read_text())
        connection = http.client.HTTPSConnection("127.0.0.1", access["port"], context=TLS_CONTEXT, timeout=900)
        headers = {"Authorization": "Bearer " + access["token"], "Courier-Client": "1"}
        connection.request("POST", "/v1/" + endpoint, json.dumps({} if request is None else request), headers)
        frames = [json.loads(line) for line in connection.getresponse().read().splitlines()]
        connection.close()
        if frames[-1].get("error"):
            raise RuntimeError(f"{self.name}: {endpoint}: {frames[-1]['error']}")
        return frames[0].get("item")

    def get_local_status(self) -> dict[str, Any]:
        return self.call_api("status", {"local": True})

    def get_contact(self) -> dict[str, Any]:
        return (self.call_api("contacts") or [{}])[0]

    def read_memory_mib(self, key: str = "VmRSS") -> int:
        return int(Path(f"/proc/{self.process.pid}/status").read_text().split(key + ":")[1].split()[0]) // 1024

    def read_peak_mib(self) -> int:
        return self.read_memory_mib("VmHWM")

    def read_cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rsplit(") ", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def measure_cpu_percent(self, duration_seconds: float) -> float:
        cpu_seconds = self.read_cpu_seconds()
        time.sleep(duration_seconds)
        return 100 * (self.read_cpu_seconds() - cpu_seconds) / duration_seconds

    def send_tree(self, source: Path) -> None:
        """Sends the result of write_files, with one command for each priority."""
        if LAYOUT != "uneven":
            self.run_command("send", source)
            return
        for priority in PRIORITIES:
            self.run_command("send", "--priority", priority, "--root", source.parent, source / priority)

    def send_files(self, file_count: int, size_bytes: int, batch_count: int = 100_000) -> float:
        """Sends one directory under a new name until file_count paths are accepted. Returns the seconds in `send`."""
        batch_count = min(batch_count, file_count)
        source = WORK_DIRECTORY / f"{self.name}-source" / "batch"
        write_files(source, batch_count, size_bytes)
        elapsed_seconds = 0.0
        for index in range(file_count // batch_count):
            source = source.rename(source.with_name(f"batch-{index:03d}"))
            elapsed_seconds += measure_seconds(lambda: self.send_tree(source))
        shutil.rmtree(source.parent)
        return elapsed_seconds


def measure_contact(label: str, sender: Node, receiver: Node, duration_seconds: float, first_block_timeout_seconds: float = 120) -> dict[str, Any]:
    """Runs a contact until it is done, or for duration_seconds after its first block. Byte counts are the receiver's."""
    cpu_seconds = sender.read_cpu_seconds(), receiver.read_cpu_seconds()
    before = receiver.get_local_status()
    start = time.monotonic()
    first_block_seconds, control_bytes_before_block, contact, was_open, is_dropped = None, None, {}, False, False
    receiver.call_api("connect", sender.address)
    while True:
        contact, elapsed_seconds = receiver.get_contact(), time.monotonic() - start
        if first_block_seconds is None and contact.get("received_payload_bytes"):
            first_block_seconds, control_bytes_before_block = elapsed_seconds, contact["received_control_bytes"]
        is_dropped, was_open = was_open and not contact, was_open or bool(contact)
        timeout_seconds = first_block_timeout_seconds if first_block_seconds is None else first_block_seconds + duration_seconds
        if contact.get("done") or is_dropped or elapsed_seconds > timeout_seconds:
            break
        time.sleep(0.01 if first_block_seconds is None and elapsed_seconds < 3 else 0.1)
    sender.call_api("disconnect", receiver.name)  # first, because a receiver keeps reading while its socket has data
    receiver.call_api("disconnect", sender.name)
    after = receiver.get_local_status()
    figures = {
        "first_block_s": first_block_seconds, "control_before_block": control_bytes_before_block,
        "seconds": elapsed_seconds, "done": bool(contact.get("done")), "dropped": is_dropped,
        "pieces": after["piece_count"] - before["piece_count"], "delivered": after["delivered_files"] - before["delivered_files"],
        **{key: after["totals"][key] - before["totals"][key] for key in ("received_payload_bytes", "received_control_bytes", "sent_control_bytes")},
        "sender_cpu_s": sender.read_cpu_seconds() - cpu_seconds[0], "receiver_cpu_s": receiver.read_cpu_seconds() - cpu_seconds[1],
        "sender_peak_mib": sender.read_peak_mib(), "receiver_peak_mib": receiver.read_peak_mib(),
    }
    print_figures(label, **figures)
    return figures
