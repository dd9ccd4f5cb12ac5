#!/usr/bin/env python3
"""A base group keeps delivering, and loses nothing, while one member at a time has a fault.

Promise (docs/promises.md, "A base group"): each file has one row and one event, reaches the hook, and is in each member's tree.
Steps: a station watches new, rewritten and growing files, and the base has a slow hook. Each fault hits the leader, or in
every second round a follower. It ends only after a new file has been acked.
ROUND_COUNT (default 1) repeats the FAULTS, and SEED orders them. LOG_DIRECTORY receives the logs. CONTROL=1 omits them.
"""

import atexit
import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from node_harness import BINARY, MOUNT_POINTS, NODES, WORK_DIRECTORY, Node, find_free_port, report_verdict, require_condition, wait_until

RANDOM = random.Random(int(os.environ.get("SEED", 1)))
FIRST_USER_ID = 61000
DEFAULT_FAULTS = "kill_member pause_member isolate_member fill_disk wipe_disk"
HOOK = f"""sleep 0.01; echo "$COURIER_SHA256" >> {WORK_DIRECTORY}/hook.log"""


def run_program(command: str) -> None:
    subprocess.run(command.split(), check=True)


def mount_disk(name: str) -> str:
    os.mkdir(name + "-disk")
    run_program(f"mount -t tmpfs -o size=2g tmpfs {name}-disk")
    MOUNT_POINTS.append(WORK_DIRECTORY / f"{name}-disk")
    return f"{name}-disk/node"


class Member(Node):
    """Has a disk of its own, and a user ID by which a routing rule can cut it off."""

    def __init__(self, name: str, first: "Member | None" = None) -> None:
        self.user_id, address, directory = FIRST_USER_ID + len(NODES), f"127.0.0.2:{17000 + len(NODES)}", mount_disk(name)
        if first:
            first.run_command("group", "add", directory, "--fleet", "fleet", "--name", name, "--address", address)
            self.name, self.directory, self.port, self.process = name, WORK_DIRECTORY / directory, find_free_port(), None
            NODES.append(self)
        else:
            super().__init__(name, "base", directory=directory, config=f'group_listen = "{address}"\ndelivery_hook = {json.dumps(["sh", "-c", HOOK])}')

    def start_member(self) -> None:
        run_program(f"chown -R {self.user_id} {self.directory}")
        self.start_daemon(station, command=("setpriv", f"--reuid={self.user_id}", str(WORK_DIRECTORY / "courier")))

    def send_signal(self, signal_number: int) -> None:
        assert self.process
        self.process.send_signal(signal_number)


@contextmanager
def kill_member(member: Member) -> Iterator[None]:
    member.stop_daemon(signal.SIGKILL)
    yield
    member.start_member()


@contextmanager
def pause_member(member: Member) -> Iterator[None]:
    member.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        member.send_signal(signal.SIGCONT)


@contextmanager
def isolate_member(member: Member) -> Iterator[None]:
    rule = f"priority 1 uidrange {member.user_id}-{member.user_id} blackhole"
    run_program(f"ip rule add {rule}")
    yield
    run_program(f"ip rule del {rule}")


@contextmanager
def fill_disk(member: Member) -> Iterator[None]:
    disk = member.directory.parent
    run_program(f"mount -o remount,size={shutil.disk_usage(disk).used + (4 << 20)} {disk}")
    with suppress(OSError), open(disk / "filler", "wb", buffering=0) as file:
        while file.write(bytes(1 << 16)):
            pass
    yield
    (disk / "filler").unlink()
    run_program(f"mount -o remount,size=2g {disk}")


@contextmanager
def wipe_disk(member: Member) -> Iterator[None]:
    member.stop_daemon(signal.SIGKILL)
    for path in member.directory.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
    yield
    member.run_command("init", "store")
    member.start_member()


def find_leader() -> Member | None:
    """Returns None until every member has caught up."""
    for member in members:
        if member.process and member.process.poll() is not None:
            report_verdict(False, f"{member.name} has exited: {member.read_log()[-500:]}")
    groups = [json.loads(member.run_command("group", "status", "--json", check=False) or "{}") for member in members]
    is_healthy = all(sum(other["is_voter"] and other["is_caught_up"] for other in group.get("members", [])) == len(members) for group in groups)
    return next((member for member in members if is_healthy and all(group["leader"] == member.name for group in groups)), None)


def wait_for_leader() -> Member:
    leaders: list[Member | None] = []
    if not wait_until(lambda: leaders.append(find_leader()) or leaders[-1]):
        report_verdict(False, "the members do not catch up:\n" + "\n".join(member.read_log()[-500:] for member in members))
    assert leaders[-1]
    return leaders[-1]


def write_files() -> None:
    content = bytearray(os.urandom(3 << 20))
    for index in range(1 << 30):
        Path(f"data/{index}.bin").write_bytes(os.urandom(9 << 20 if index % 50 == 0 else 100_000 if index % 10 == 0 else 500))
        with open(f"data/{index // 200}.log", "ab") as file:
            file.write(os.urandom(10_000))
        if index % 30 == 0:
            content[index * 7919 % len(content)] ^= 1
            Path("data/rewritten").write_bytes(content)
        if is_done.wait(0.1):
            return


def hash_tree(directory: Path) -> dict[str, str]:
    with suppress(FileNotFoundError):
        return {path.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in directory.iterdir()}
    return {}


def send_probe(name: str) -> bool:
    station.send_file(f"probes/{name}", os.urandom(1000))
    return wait_until(lambda: any(file["path"] == f"probes/{name}" and file["state"] == "delivered" for file in station.list_files()), 120)


if log_directory := os.environ.get("LOG_DIRECTORY"):
    atexit.register(lambda: [shutil.copy(path, log_directory) for path in WORK_DIRECTORY.glob("*.log")])
WORK_DIRECTORY.chmod(0o755)
shutil.copy(BINARY, "courier")
Path("hook.log").touch()
Path("hook.log").chmod(0o666)
os.mkdir("data")
run_program("ip rule add priority 100 lookup local")
run_program("ip rule del priority 0")
members = [Member("base")]
members += [Member(name, members[0]) for name in ("second", "third")]
station = Node("station", "station", config=f'[[watch]]\ndirectory = "{WORK_DIRECTORY}/data"\nsettle_time = "1s"').start_daemon(*members)
for member in members:
    member.start_member()
is_done = threading.Event()
writer = threading.Thread(target=write_files, daemon=True)
writer.start()
atexit.register(lambda: (is_done.set(), writer.join()))

faults = [] if os.environ.get("CONTROL") == "1" else [globals()[name] for name in os.environ.get("FAULTS", DEFAULT_FAULTS).split()]
for round_index in range(int(os.environ.get("ROUND_COUNT", 1))):
    for fault in RANDOM.sample(faults, len(faults)):
        leader = wait_for_leader()
        victim = RANDOM.choice([member for member in members if member is not leader]) if round_index % 2 else leader
        print(round_index, fault.__name__, victim.name, flush=True)
        with fault(victim):
            if not all(send_probe(f"{round_index}-{fault.__name__}-{index}") for index in range(3)):
                print(*(member.run_command("group", "status", check=False).decode() for member in members if member is not victim))
                report_verdict(False, f"no ack during {fault.__name__} of {victim.name}")

is_done.set()
writer.join()
expected = hash_tree(Path("data"))
for member in members:
    if not wait_until(lambda: hash_tree(member.directory / "delivered/station/data") == expected):
        report_verdict(False, f"{member.name} differs in {sorted(hash_tree(member.directory / 'delivered/station/data').items() ^ expected.items())[:5]}")
station.wait_for_acks()
leader = wait_for_leader()
ids = sorted(file["id"] for file in leader.list_files() if file["state"] in ("delivered", "archived"))
events = [event for event in map(json.loads, leader.run_command("events", "--json").splitlines()) if event["type"] == "delivered"]
is_hooked = wait_until(lambda: set(expected.values()) <= set(Path("hook.log").read_text().split()))
set_aside = [member.name for member in members if (member.directory / "set-aside").exists()]
warnings = [warning for node in (station, *members) for warning in node.get_status()["warnings"] or [] if "group_member_" not in str(warning)]
report_verdict(is_hooked and not set_aside and not warnings and len(events) == len(ids) == len(set(ids)) >= len(expected),
               f"{len(expected)} paths, {len(ids)} rows, {len(events)} events, all reached the hook: {is_hooked}, set aside at: {set_aside}, warnings: {warnings}")
