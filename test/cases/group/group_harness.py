"""A base group whose members each have a network namespace and a tmpfs. It needs the namespaces that test/cases/run creates."""

import atexit
import json
import os
import shutil
import socket
import subprocess
import sys
import time
import traceback
from pathlib import Path
from typing import Any

from fleet_harness import COURIER, FLEET, WORK, Node, check_setup, run_courier, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
SOURCES, UPLINK = WORK / "sources", WORK / "uplink"
BRIDGE_ADDRESS, CONTACT_PORT, GROUP_PORT = "10.7.0.1", 7420, 7421
MEMBER_ADDRESSES = [f"10.7.0.{10 + index}" for index in range(9)]
HOOK_SCRIPT = r"""#!/bin/sh
set -e
[ ! -e "$1/outage" ]
if [ ! -f "$COURIER_DESTINATION" ]; then [ "$COURIER_IS_MISSING" = true ]; exit; fi
[ "$COURIER_IS_GROWING" != true ] || exit 0
hash=$(sha256sum < "$COURIER_DESTINATION")
echo "$COURIER_FILE_ID $COURIER_SOURCE_PATH ${hash%% *} $COURIER_IS_CURRENT" >> "$1/log"
[ "$2" = copy ] || rm -f "$COURIER_DESTINATION"
"""


def report_setup_error(*error: Any) -> None:
    traceback.print_exception(*error)
    atexit._run_exitfuncs()
    os._exit(2)


def run_shell(command: str, *prefix: str) -> None:
    subprocess.run([*prefix, "sh", "-ec", command], check=True)


sys.excepthook = report_setup_error
check_setup([name for _, name in socket.if_nameindex() if name.startswith(("eth", "en", "wl"))] == [], "the case needs its own network namespace")
run_shell(f"ip link add lan type bridge; ip address add {BRIDGE_ADDRESS}/24 dev lan; ip link set lan up")
SOURCES.mkdir()
UPLINK.mkdir()
(UPLINK / "log").touch()


class Member(Node):
    """The first base if sponsor is None, and otherwise a member that sponsor adds. It is not started."""

    def __init__(self, index: int, sponsor: "Member | None" = None, config: str = "", disk_size: str = "1g") -> None:
        self.name, self.address, self.process = f"base-{index}" if index else "base", MEMBER_ADDRESSES[index], None
        self.disk = WORK / f"{self.name}-disk"
        self.directory = self.disk / "node"
        self.output_directory = self.directory / "delivered/station"
        self.disk.mkdir()
        namespace = WORK / f"{self.name}.net"
        self.prefix = ["nsenter", f"--net={namespace}"]
        run_shell(f"mount -t tmpfs -o size={disk_size} tmpfs {self.disk}; touch {namespace}; unshare --net={namespace} true")
        atexit.register(run_shell, f"umount -l {self.disk} {namespace}")
        atexit.register(self.kill)
        run_shell(f"ip link add member{index} type veth peer name uplink netns {namespace}; ip link set member{index} master lan up")
        run_shell(f"ip link set lo up; ip address add {self.address}/24 dev uplink; ip link set uplink up", *self.prefix)
        if sponsor:
            sponsor.run_client("group", "add", WORK / "new-member", "--fleet", FLEET, "--name", self.name, "--address", f"{self.address}:{GROUP_PORT}")
            shutil.move(WORK / "new-member", self.directory)
            return
        if not FLEET.exists():
            run_courier("init", "fleet", FLEET)
        run_courier("init", "node", self.directory, "--fleet", FLEET, "--name", self.name, "--role", "base")
        with (self.directory / "courier.toml").open("a") as file:
            file.write(f'\ngroup_listen = "{self.address}:{GROUP_PORT}"\n{config}\n')

    def spawn_process(self, *extra_flags: str, binary: Path = COURIER) -> None:
        flags = ["--listen", f"{self.address}:{CONTACT_PORT}", "--no-discovery", "--status-listen", "", *extra_flags]
        with (WORK / f"{self.name}.log").open("ab") as log:
            self.process = subprocess.Popen([*self.prefix, binary, "run", "-d", self.directory, *flags], stdout=log, stderr=log)

    def run_client(self, *arguments: object, stdin: bytes = b"", check: bool = True) -> subprocess.CompletedProcess[bytes]:
        result = subprocess.run([*self.prefix, COURIER, *map(str, arguments), "-d", self.directory], input=stdin, capture_output=True, cwd=WORK)
        check_setup(not check or result.returncode == 0, f"{self.name} {arguments[:2]}: {result.stderr[-400:]!r}")
        return result

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait(90)

    def get_group(self) -> dict[str, Any]:
        return json.loads(self.run_client("group", "status", "--json", check=False).stdout or "{}")

    def block_packets(self, selector: str) -> None:
        """Drops the outgoing packets that match selector, in the syntax of `ip rule`."""
        run_shell(f"ip rule add {selector} priority 100 blackhole", *self.prefix)

    def unblock_packets(self) -> None:
        run_shell("while ip rule delete priority 100 2>/dev/null; do :; done", *self.prefix)

    def replace_disk(self) -> None:
        self.stop()
        for path in self.directory.iterdir():
            if path.is_dir():
                shutil.rmtree(path)
        self.run_client("init", "store")
        self.start()

    def flip_bit(self, path: str) -> None:
        """Damages a delivered file, and keeps its size and its modification time."""
        destination = self.output_directory / path
        info, content = destination.stat(), destination.read_bytes()
        destination.write_bytes(bytes([content[0] ^ 1]) + content[1:])
        os.utime(destination, ns=(info.st_atime_ns, info.st_mtime_ns))

    def read_tree(self) -> dict[str, bytes]:
        return read_tree(self.output_directory)


def read_tree(directory: Path) -> dict[str, bytes]:
    return {str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def find_leader(members: list[Member]) -> Member | None:
    """Returns the leader if all of members are voters that have caught up and agree on one among them."""
    views, names = [member.get_group() for member in members], {member.name for member in members}
    for view in views:
        ready_names = {row["name"] for row in view.get("members") or [] if row["is_voter"] and row["is_caught_up"] and not row["lacking_files"]}
        if not names <= ready_names or view["leader"] != views[0]["leader"]:
            return None
    return next((member for member in members if member.name == views[0]["leader"]), None)


def wait_for_leader(members: list[Member], timeout_seconds: float = 120) -> Member:
    deadline = time.monotonic() + timeout_seconds
    while not (leader := find_leader(members)) and time.monotonic() < deadline:
        time.sleep(0.2)
    check_setup(leader, leader or f"the members have not caught up: {[member.get_group() for member in members]}")
    return leader


def grow_group(base: Member, member_count: int = 3, disk_size: str = "1g") -> list[Member]:
    members = [base, *(Member(index, base, disk_size=disk_size) for index in range(1, member_count))]
    for member in members:
        if not member.is_running():
            member.start()
    wait_for_leader(members)
    return members


def create_hook_config(mode: str) -> str:
    """Returns a delivery_hook setting. The hook logs each file's hash, and deletes the file if mode is "move"."""
    (WORK / "hook.sh").write_text(HOOK_SCRIPT)
    return f"delivery_hook = {json.dumps(['sh', str(WORK / 'hook.sh'), str(UPLINK), mode])}"


def list_uploads() -> list[dict[str, str]]:
    return [dict(zip(("id", "path", "sha256", "is_current"), line.split())) for line in (UPLINK / "log").read_text().splitlines()]


def create_peers_config(member_count: int = 3, *other_peers: Node) -> str:
    peers = [f"{address}:{CONTACT_PORT}" for address in MEMBER_ADDRESSES[:member_count]] + [f"127.0.0.1:{peer.port}" for peer in other_peers]
    return f"peers = {json.dumps(peers)}"


def send_files(station: Node, contents: dict[str, bytes]) -> None:
    for path, content in contents.items():
        (SOURCES / path).parent.mkdir(parents=True, exist_ok=True)
        (WORK / "source.tmp").write_bytes(content)
        (WORK / "source.tmp").rename(SOURCES / path)
    station.run_client("send", "--root", SOURCES, *(SOURCES / path for path in contents))


def wait_for_acks(station: Node, timeout: str = "90s") -> bool:
    return station.run_client("wait", "--until", "delivered", "--timeout", timeout, check=False).returncode == 0


def start_fleet(contents: dict[str, bytes]) -> tuple[list[Member], Node]:
    """Returns three members, the leader first, and a station, once each member has delivered contents."""
    base = Member(0)
    base.start()
    members, station = grow_group(base), Node("station", "station", create_peers_config())
    send_files(station, contents)
    check_setup(wait_for_acks(station) and wait_until(lambda: all(member.read_tree() == contents for member in members)), "no delivery")
    leader = wait_for_leader(members)
    return sorted(members, key=lambda member: member is not leader), station
