"""Moves the same files from a station over a relay to a base with courier or another program, one stage at a time.

Everything runs in a network namespace that has only loopback. The programs must be on PATH. The last line is the
wall time in seconds of the last tool.
"""

import abc
import argparse
import contextlib
import ctypes
import hashlib
import json
import os
import re
import resource
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness import (
    FIRST_PORT,
    Fleet,
    count_bytes,
    limit_link_rate,
    list_files,
    open_fleet,
    read_link_bytes,
    run_command,
    run_contact,
    split_cores,
    wait_until,
)

PR_SET_CHILD_SUBREAPER = 36


def pin_command(cores: list[int], *arguments: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, arguments)]


@contextlib.contextmanager
def run_daemon(command: list[str], port: int = 0, **options: Any) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **options) as process:
        try:
            if port:
                wait_until(lambda: run_command("ss", "-Hltn", f"sport = :{port}"), 60, 0.01)
            yield process
        finally:
            process.terminate()


def list_hashes(paths: list[Path]) -> list[bytes]:
    return sorted(hashlib.file_digest(path.open("rb"), "sha1").digest() for path in paths)


class Tool(abc.ABC):
    """A store-and-forward chain whose stages leave the files in directory/NODE/files."""

    def __init__(self, fleet: Fleet, input_directory: Path, core_count: int) -> None:
        self.fleet, self.directory, self.input_directory = fleet, fleet.directory, input_directory
        self.sender_cores, self.receiver_cores = split_cores(core_count)
        self.stack = contextlib.ExitStack()
        self.configure_nodes()

    def configure_nodes(self) -> None:
        for node in ("station", "relay", "base"):
            (self.directory / node / "files").mkdir(parents=True)

    def accept_files(self) -> None:
        run_command(
            *pin_command(self.sender_cores, "rsync", "-rt", "--fsync", f"{self.input_directory}/", self.directory / "station/files")
        )

    @abc.abstractmethod
    def transfer_files(self, sender: str, receiver: str) -> None:
        """Returns once the node named receiver has all files durably."""

    def list_output(self) -> list[Path]:
        return list_files(self.directory / "base/files")


class Courier(Tool):
    is_recoding = True

    def configure_nodes(self) -> None:
        self.nodes = {
            role: self.fleet.add_node(role, role).start(self.receiver_cores if role == "relay" else self.sender_cores)
            for role in ("station", "relay", "base")
        }
        for node in self.nodes.values():
            self.stack.callback(node.stop)
        if self.is_recoding:
            run_contact(self.nodes["relay"], self.nodes["base"])
            run_contact(self.nodes["relay"], self.nodes["station"])

    def accept_files(self) -> None:
        self.nodes["station"].run_cli("send", self.input_directory)

    def transfer_files(self, sender: str, receiver: str) -> None:
        run_contact(self.nodes[sender], self.nodes[receiver])
        self.nodes[sender].stop()

    def list_output(self) -> list[Path]:
        return list_files(self.directory / "base/delivered/station")


class CourierWithoutRecoding(Courier):
    is_recoding = False


class Rsync(Tool):
    flags: tuple[str, ...] = ()

    def transfer_files(self, sender: str, receiver: str) -> None:
        config_path = self.directory / "rsyncd.conf"
        config_path.write_text(
            f"use chroot = no\nreverse lookup = no\nuid = 0\ngid = 0\n[files]\npath = {self.directory / receiver}/files\nread only = no\n"
        )
        daemon_command = pin_command(
            self.receiver_cores,
            "rsync",
            "--daemon",
            "--no-detach",
            "--address=127.0.0.1",
            f"--port={FIRST_PORT}",
            f"--config={config_path}",
        )
        with run_daemon(daemon_command, FIRST_PORT):
            run_command(
                *pin_command(
                    self.sender_cores,
                    "rsync",
                    "-rt",
                    "--fsync",
                    *self.flags,
                    f"{self.directory / sender}/files/",
                    f"rsync://127.0.0.1:{FIRST_PORT}/files/",
                )
            )


class CompressingRsync(Rsync):
    flags = ("-z",)


class Rclone(Tool):
    def transfer_files(self, sender: str, receiver: str) -> None:
        common_flags = ["--config", "/dev/null", "--cache-dir", self.directory / "cache"]
        daemon_command = pin_command(
            self.receiver_cores,
            "rclone",
            "serve",
            "sftp",
            *common_flags,
            "--addr",
            f"127.0.0.1:{FIRST_PORT}",
            "--user",
            "test",
            "--pass",
            "test",
            self.directory / receiver / "files",
        )
        with run_daemon(daemon_command, FIRST_PORT):
            password = run_command("rclone", "obscure", "test").strip()
            run_command(
                *pin_command(
                    self.sender_cores,
                    "rclone",
                    "copy",
                    *common_flags,
                    self.directory / sender / "files",
                    f":sftp,host=127.0.0.1,port={FIRST_PORT},user=test,pass={password}:",
                )
            )
        run_command("sync", "--file-system", self.directory)  # rclone does not fsync


class Nncp(Tool):
    def configure_nodes(self) -> None:
        super().configure_nodes()
        self.keys = {}
        for node in ("station", "relay", "base"):
            self.keys[node] = dict(reversed(re.findall(r"^\s*(\w+): (\w+)$", run_command("nncp-cfgnew", "-nocomments"), re.M)))
        for node, keys in self.keys.items():
            neighbors = {
                "self" if name == node else name: {key: other[key] for key in ("id", "exchpub", "signpub", "noisepub")}
                for name, other in self.keys.items()
            }
            if node == "station":
                neighbors["base"]["via"] = ["relay"]
            if node == "base":
                neighbors["station"]["incoming"] = str(self.directory / "base/files")
            own_keys = {key: keys[key] for key in ("id", "exchpub", "exchprv", "signpub", "signprv", "noisepub", "noiseprv")}
            config = {
                "spool": str(self.directory / node / "spool"),
                "log": str(self.directory / node / "log"),
                "noprogress": True,
                "self": own_keys,
                "neigh": neighbors,
            }
            (self.directory / node / "spool").mkdir()
            (self.directory / node / "nncp.hjson").write_text(json.dumps(config))

    def build_command(self, cores: list[int], program: str, node: str, *arguments: object) -> list[str]:
        return pin_command(cores, program, "-cfg", self.directory / node / "nncp.hjson", "-quiet", *arguments)

    def accept_files(self) -> None:
        for path in list_files(self.input_directory):
            run_command(*self.build_command(self.sender_cores, "nncp-file", "station", path, f"base:{path.name}"))

    def transfer_files(self, sender: str, receiver: str) -> None:
        tx_directory, address = self.directory / sender / "spool" / self.keys[receiver]["id"] / "tx", f"127.0.0.1:{FIRST_PORT}"
        with run_daemon(self.build_command(self.receiver_cores, "nncp-daemon", receiver, "-bind", address), FIRST_PORT):
            with run_daemon(self.build_command(self.sender_cores, "nncp-call", sender, receiver, address)):
                wait_until(lambda: not any(entry.is_file() for entry in os.scandir(tx_directory)), 300)
        run_command(*self.build_command(self.receiver_cores, "nncp-toss", receiver))


class Syncthing(Tool):
    OPTIONS = (
        "<globalAnnounceEnabled>false</globalAnnounceEnabled><localAnnounceEnabled>false</localAnnounceEnabled><relaysEnabled>false</relaysEnabled>"
        "<natEnabled>false</natEnabled><startBrowser>false</startBrowser><urAccepted>-1</urAccepted><autoUpgradeIntervalH>0</autoUpgradeIntervalH>"
        "<crashReportingEnabled>false</crashReportingEnabled><stunKeepaliveStartS>0</stunKeepaliveStartS><setLowPriority>false</setLowPriority>"
    )
    PORTS = {"station": FIRST_PORT, "relay": FIRST_PORT + 2, "base": FIRST_PORT + 4}

    def configure_nodes(self) -> None:
        super().configure_nodes()
        ids: dict[str, str] = {}
        self.daemons: dict[str, subprocess.Popen[bytes]] = {}
        for node in self.PORTS:
            run_command("syncthing", "generate", "--no-default-folder", "--skip-port-probing", f"--home={self.directory / node}/home")
            ids[node] = run_command("syncthing", "serve", "--device-id", f"--home={self.directory / node}/home").strip()
        for node, port in self.PORTS.items():
            (self.directory / node / "files/.stfolder").mkdir()
            shares = "".join(f'<device id="{device_id}"/>' for device_id in ids.values())
            devices = "".join(
                f'<device id="{ids[name]}" compression="metadata"><address>tcp://127.0.0.1:{self.PORTS[name]}</address></device>'
                for name in ids
            )
            (self.directory / node / "home/config.xml").write_text(
                f'<configuration version="36"><folder id="files" path="{self.directory / node}/files" type="sendreceive" rescanIntervalS="3600">{shares}</folder>{devices}'
                f'<gui enabled="true" tls="false"><address>127.0.0.1:{port + 1}</address><apikey>test</apikey></gui>'
                f"<options><listenAddress>tcp://127.0.0.1:{port}</listenAddress>{self.OPTIONS}</options></configuration>"
            )

    def start_node(self, node: str) -> None:
        command = pin_command(
            self.receiver_cores if node == "relay" else self.sender_cores,
            "syncthing",
            "serve",
            "--no-browser",
            "--no-restart",
            "--no-upgrade",
            f"--home={self.directory / node}/home",
        )
        self.daemons[node] = self.stack.enter_context(run_daemon(command, self.PORTS[node] + 1, env={**os.environ, "STMONITORED": "1"}))

    def is_complete(self, node: str) -> bool:
        request = urllib.request.Request(
            f"http://127.0.0.1:{self.PORTS[node] + 1}/rest/db/status?folder=files", headers={"X-API-Key": "test"}
        )
        status = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))
        return status["state"] == "idle" and status["localFiles"] == len(list_files(self.input_directory))

    def accept_files(self) -> None:
        super().accept_files()
        self.start_node("station")
        wait_until(lambda: self.is_complete("station"), 300, 0.1)

    def transfer_files(self, sender: str, receiver: str) -> None:
        self.start_node(receiver)
        wait_until(lambda: self.is_complete(receiver), 300, 0.1)
        self.daemons[sender].terminate()
        self.daemons[sender].wait()


class Ion(Tool):
    """One bundle per file over STCP, without encryption, checksums of the payload, custody or fsync. The SDR is in memory.

    Run the script under `unshare --pid --fork --ipc --mount-proc`, so that no daemon or shared memory outlives it.
    """

    NUMBERS = {"station": 1, "relay": 2, "base": 3}

    def run_admin(self, node: str, program: str, commands: str) -> None:
        (self.directory / node / f"{program}.rc").write_text(commands)
        process = subprocess.Popen(
            self.build_command(node, program, f"{program}.rc"),
            cwd=self.directory / node,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        while os.wait()[0] != process.pid:  # ION waits for each stopped daemon until this process has reaped it.
            pass
        process.returncode = 0

    def build_command(self, node: str, *arguments: object) -> list[str]:
        return pin_command(self.receiver_cores if node == "relay" else self.sender_cores, *arguments)

    def configure_nodes(self) -> None:
        super().configure_nodes()
        os.environ["ION_NODE_LIST_DIR"] = str(self.directory)
        contacts = "".join(f"a contact +0 +3600 {a} {a + 1} 2000000000\na range +0 +3600 {a} {a + 1} 1\n" for a in (1, 2))
        for node, number in self.NUMBERS.items():
            (self.directory / node / "ionconfig").write_text(
                f"wmKey {66230 + number}\nsdrName ion{number}\nwmSize 50000000\nconfigFlags 1\nheapWords 20000000\n"
            )
            self.run_admin(node, "ionadmin", f"1 {number} ionconfig\ns\nm horizon +0\n{contacts}")
            self.run_admin(node, "ionsecadmin", "1\n")
            outduct = f"a outduct stcp 127.0.0.1:{FIRST_PORT + number + 1} stcpclo\n" if node != "base" else ""
            self.run_admin(
                node,
                "bpadmin",
                f"1\na scheme ipn 'ipnfw' 'ipnadminep'\na endpoint ipn:{number}.1 q\na endpoint ipn:{number}.2 q\n"
                f"a protocol stcp\na induct stcp 127.0.0.1:{FIRST_PORT + number} stcpcli\n{outduct}s\n",
            )
            if outduct:
                self.run_admin(node, "ipnadmin", f"a plan {number + 1} stcp/127.0.0.1:{FIRST_PORT + number + 1}\n")
            self.stack.callback(self.run_admin, node, "ionadmin", "x\n")
            self.stack.callback(self.run_admin, node, "bpadmin", "x\n")
        time.sleep(2)

    def transfer_files(self, sender: str, receiver: str) -> None:
        paths, number = list_files(self.directory / sender / "files"), self.NUMBERS[sender]
        with run_daemon(
            self.build_command(receiver, "bprecvfile", f"ipn:{number + 1}.1", len(paths)), cwd=self.directory / receiver
        ) as process:
            for path in paths:
                run_command(
                    *self.build_command(sender, "bpsendfile", f"ipn:{number}.2", f"ipn:{number + 1}.1", path), cwd=self.directory / sender
                )
            process.wait(120)
        for path in (self.directory / receiver).glob("testfile*"):
            path.rename(path.parent / "files" / path.name)
        run_command("sync", "--file-system", self.directory)


TOOLS: dict[str, type[Tool]] = {
    "courier": Courier,
    "courier-no-recoding": CourierWithoutRecoding,
    "rsync": Rsync,
    "rsync-z": CompressingRsync,
    "rclone": Rclone,
    "nncp": Nncp,
    "syncthing": Syncthing,
    "ion": Ion,
}


def get_child_cpu_s() -> float:
    with contextlib.suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def measure_tool(name: str, args: argparse.Namespace) -> float:
    with open_fleet(args) as (fleet, input_directory):
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        limit_link_rate(args.rate_mbit)
        start_cpu_s = get_child_cpu_s()
        tool = TOOLS[name](fleet, input_directory, args.cores)
        with tool.stack:
            times, start_link_bytes = [time.monotonic()], read_link_bytes()
            for run_stage in (
                tool.accept_files,
                lambda: tool.transfer_files("station", "relay"),
                lambda: tool.transfer_files("relay", "base"),
            ):
                run_stage()
                times.append(time.monotonic())
            link_bytes = (read_link_bytes() - start_link_bytes) / 2
        time.sleep(2 if name == "ion" else 0.1)
        cpu_s = get_child_cpu_s() - start_cpu_s
        if list_hashes(tool.list_output()) != list_hashes(list_files(input_directory)):
            raise SystemExit(f"the output of {name} differs from {input_directory}")
        stages = "\t".join(f"{end - start:.1f}" for start, end in zip(times, times[1:]))
        print(f"{name}\t{stages}\t{times[-1] - times[0]:.1f}\t{cpu_s:.1f}\t{count_bytes(input_directory) / link_bytes:.2f}")
        return times[-1] - times[0]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(total_mb=1000)
    parser.add_argument("--tools", default="rsync,rsync-z,rclone,nncp,courier-no-recoding,courier", help=f"any of {','.join(TOOLS)}")


def run_benchmark(args: argparse.Namespace) -> None:
    print("tool\taccept_s\thop1_s\thop2_s\ttotal_s\tcpu_s\tfile_bytes_per_link_byte")
    print(f"{[measure_tool(name, args) for name in args.tools.split(',')][-1]:.1f}")
