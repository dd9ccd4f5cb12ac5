#!/usr/bin/env python3
"""Measures a base group on real processes: group.py BINARY MEASUREMENT [SCALE]

throughput  a single base, a group of one and a group of three receive a station's backlog; RATE=1gbit limits the leader's network
failover    seconds from the leader's death, pause or partition to the next delivery, under load
acks        the time to the ack of one small file under load, with a healthy, a dead and a slow follower
catch-up    a new member copies large or small files while deliveries continue; RATE limits its network

It needs root, and runs in a network namespace of its own. TMPDIR has the members, and /dev/shm the stations. SCALE, 1 by
default, multiplies the numbers of files. DISK_GB=4 gives each member an ext4 image of its own, so that they share no journal
and no lock of the kernel.
"""

import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

if "COURIER_IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], os.environ | {"COURIER_IN_NAMESPACE": "1"})

from scale_harness import BINARY, NODES, WORK_DIRECTORY, Node, allocate_port, measure_seconds, print_figures, wait_until, write_files

SCALE = float(sys.argv[3]) if len(sys.argv) > 3 else 1
FIRST_USER_ID = 61000
WORKLOADS = {"1kB": (60_000, 1000), "100kB": (8000, 100_000), "1.5MB": (600, 1_500_000), "15MB": (80, 15_000_000), "250MB": (4, 250_000_000)}
MEMORY_DIRECTORY = Path(tempfile.mkdtemp(prefix="courier-group-", dir="/dev/shm"))


def run_program(command: str) -> None:
    subprocess.run(command.split(), check=True)


def create_disk(name: str) -> None:
    """Makes the node directory of name a link into a new file system."""
    if size_gb := os.environ.get("DISK_GB"):
        mount_point = WORK_DIRECTORY / f"{name}.disk"
        mount_point.mkdir()
        run_program(f"truncate -s {size_gb}G {mount_point}.image")
        run_program(f"mkfs.ext4 -q -i 8192 -E lazy_itable_init=0,lazy_journal_init=0 {mount_point}.image")
        device = subprocess.check_output(["losetup", "--find", "--show", "--direct-io=on", f"{mount_point}.image"], text=True).strip()
        run_program(f"mount {device} {mount_point}")
        run_program(f"losetup --detach {device}")  # It lasts until the unmount.
        (mount_point / "node").mkdir()
        (WORK_DIRECTORY / name).symlink_to(mount_point / "node")


def unmount_disks() -> None:
    for mount_point in WORK_DIRECTORY.glob("*.disk"):
        run_program(f"umount --lazy {mount_point}")


class Member(Node):
    """Runs as a user of its own, so that a routing rule can cut it off."""

    def __init__(self, name: str, index: int) -> None:
        super().__init__(name, "base", f'group_listen = "127.0.0.1:{allocate_port()}"' if index == 0 else "", is_enrolled=index > 0)
        self.address, self.user_id = f"127.0.0.1:{allocate_port()}", FIRST_USER_ID + index

    def start(self) -> None:
        run_program(f"chown -R {self.user_id} {self.directory.resolve()}")
        with open(self.log_path, "a") as log:
            command = [WORK_DIRECTORY / "courier", "run", "-d", self.directory, "--no-discovery", "--listen", self.address, "--status-listen", ""]
            self.process = subprocess.Popen(command, stderr=log, user=self.user_id)
        self.run_command("wait", "--until", "ready")

    def get_group(self) -> dict:
        return self.call_api("group-status")

    def send_signal(self, signal_number: int) -> None:
        assert self.process
        self.process.send_signal(signal_number)


class Base:
    def __init__(self, member_count: int, has_log: bool = True) -> None:
        create_disk("base")
        self.members = [Member("base", 0)]
        self.members[0].start()
        for _ in range(member_count - 1):
            self.add_member().start()
        if member_count == 1 and has_log:
            self.members[0].run_command("group", "remove", self.add_member().name)
            self.members.pop()
        self.wait_for_leader()

    def add_member(self) -> Member:
        name = f"member-{len(self.members)}"
        create_disk(name)
        self.members[0].run_command("group", "add", WORK_DIRECTORY / name, "--fleet", WORK_DIRECTORY / "fleet", "--name", name, "--address", f"127.0.0.1:{allocate_port()}")
        self.members.append(Member(name, len(self.members)))
        return self.members[-1]

    def is_caught_up(self) -> bool:
        group = self.members[0].get_group()
        return len(group["members"]) == len(self.members) and all(member["is_voter"] and member["is_caught_up"] for member in group["members"])

    def wait_for_leader(self) -> Member:
        assert wait_until(self.is_caught_up, 300), self.members[0].get_group()
        name = self.members[0].get_group()["leader"]
        return next(member for member in self.members if member.name == name)

    def add_station(self, name: str, is_connected: bool = True) -> Node:
        (MEMORY_DIRECTORY / name).mkdir()
        (WORK_DIRECTORY / name).symlink_to(MEMORY_DIRECTORY / name)
        station = Node(name, "station")
        station.start_daemon(*(f"--peer={member.address}" for member in self.members if is_connected))
        return station


def remove_nodes() -> None:
    for node in NODES:
        node.stop_daemon()
    NODES.clear()
    unmount_disks()
    subprocess.run(["rm", "-rf", *(path for path in [*WORK_DIRECTORY.iterdir(), *MEMORY_DIRECTORY.iterdir()] if path.name != "courier")], check=True)


def send_backlog(station: Node, workload: str) -> tuple[int, int]:
    file_count, size_bytes = WORKLOADS[workload]
    file_count = max(1, int(file_count * SCALE))
    write_files(MEMORY_DIRECTORY / "source", file_count, size_bytes)
    station.run_command("send", MEMORY_DIRECTORY / "source")
    shutil.rmtree(MEMORY_DIRECTORY / "source")
    return file_count, file_count * size_bytes


def deliver_backlog(station: Node, leader: Member) -> None:
    station.call_api("connect", leader.address)
    station.call_api("wait", "delivered")


def limit_network(leader: Member, rate: str) -> None:
    """Limits what the leader receives from stations, and what it sends to its followers."""
    group_address = tomllib.loads((leader.directory / "courier.toml").read_text())["group_listen"]
    run_program("tc qdisc add dev lo root handle 1: htb")
    for index, (direction, address) in enumerate([("dport", leader.address), ("sport", group_address)], 1):
        run_program(f"tc class add dev lo parent 1: classid 1:{index} htb rate {rate} burst 512kb cburst 512kb quantum 65536")
        run_program(f"tc filter add dev lo parent 1: protocol ip u32 match ip {direction} {address.split(':')[1]} 0xffff flowid 1:{index}")


def measure_throughput() -> None:
    for workload in os.environ.get("WORKLOADS", " ".join(WORKLOADS)).split():
        for label, member_count, has_log in ("single", 1, False), ("one", 1, True), ("three", 3, True):
            base = Base(member_count, has_log)
            leader, station = base.wait_for_leader(), base.add_station("station", is_connected=False)
            file_count, total_bytes = send_backlog(station, workload)
            wait_until(lambda: station.measure_cpu_percent(0.3) < 10, 120)
            os.sync()
            if rate := os.environ.get("RATE"):
                limit_network(leader, rate)
            seconds = measure_seconds(lambda: deliver_backlog(station, leader))
            complete_seconds = seconds + measure_seconds(lambda: wait_until(lambda: not any(member["lacking_files"] for member in leader.get_group()["members"]), 300))
            if rate:
                run_program("tc qdisc del dev lo root")
            print_figures(f"{workload} {label}", seconds=seconds, until_copied_s=complete_seconds, files_per_s=int(file_count / seconds), mb_per_s=int(total_bytes / seconds / 1e6),
                          cpu_s="+".join(f"{member.read_cpu_seconds():.1f}" for member in base.members), peak_mib=max(m.read_peak_mib() for m in base.members))
            remove_nodes()


@contextmanager
def apply_load(base: Base) -> Iterator[None]:
    """Keeps a station's backlog of small and large files from emptying."""
    station, is_done = base.add_station("load"), threading.Event()
    source = MEMORY_DIRECTORY / "load-source" / "0"
    write_files(source / "small", 2000, 1000)
    write_files(source / "large", 4, 1_500_000)

    def send_batches(source: Path) -> None:
        while not is_done.is_set():
            if station.get_local_status()["pending_files"] > 4000:
                time.sleep(0.02)
                continue
            source = source.rename(source.with_name(str(int(source.name) + 1)))
            station.run_command("send", source)

    thread = threading.Thread(target=send_batches, args=[source])
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()


def send_probe(station: Node) -> str:
    name = f"probe-{time.monotonic_ns()}"
    (MEMORY_DIRECTORY / name).write_bytes(os.urandom(1000))
    station.run_command("send", "--priority", "urgent", MEMORY_DIRECTORY / name)
    return name


def measure_failover() -> None:
    run_program("ip rule add priority 100 lookup local")
    run_program("ip rule del priority 0")
    for fault in os.environ.get("FAULTS", "death pause partition").split():
        base, durations = Base(int(os.environ.get("MEMBER_COUNT", 3))), []
        probe = base.add_station("probe")
        with apply_load(base):
            for _ in range(int(os.environ.get("FAULT_COUNT", 5))):
                time.sleep(1)
                leader = base.wait_for_leader()
                rule, start = f"priority 1 uidrange {leader.user_id}-{leader.user_id} blackhole", time.monotonic()
                if fault == "partition":
                    run_program(f"ip rule add {rule}")
                else:
                    leader.send_signal(signal.SIGKILL if fault == "death" else signal.SIGSTOP)
                name = send_probe(probe)
                assert wait_until(lambda: any((member.directory / "delivered/probe" / name).exists() for member in base.members), 120)
                durations.append(round(time.monotonic() - start, 2))
                if fault == "partition":
                    run_program(f"ip rule del {rule}")
                elif fault == "pause":
                    leader.send_signal(signal.SIGCONT)
                else:
                    leader.stop_daemon()
                    leader.start()
        print_figures(fault, median_s=statistics.median(durations), all_s=durations, files=base.wait_for_leader().get_local_status()["delivered_files"])
        remove_nodes()


def pause_repeatedly(member: Member, is_done: threading.Event) -> None:
    while not is_done.is_set():
        member.send_signal(signal.SIGSTOP)
        time.sleep(0.45)
        member.send_signal(signal.SIGCONT)
        time.sleep(0.05)


def measure_acks() -> None:
    for fault in "healthy", "dead", "slow":
        base, is_done, durations = Base(3), threading.Event(), []
        follower = next(member for member in reversed(base.members) if member is not base.wait_for_leader())
        pauser = threading.Thread(target=pause_repeatedly if fault == "slow" else lambda *_: None, args=[follower, is_done])
        if fault == "dead":
            follower.stop_daemon()
        base.members.remove(follower)  # No contact passes through it.
        probe = base.add_station("probe")
        pauser.start()
        with apply_load(base):
            for _ in range(int(100 * SCALE)):
                send_probe(probe)
                durations.append(measure_seconds(lambda: probe.call_api("wait", "delivered")))
        is_done.set()
        pauser.join()
        print_figures(fault, median_s=statistics.median(durations), p99_s=statistics.quantiles(durations, n=100, method="inclusive")[-1],
                      files=base.members[0].get_local_status()["delivered_files"])
        remove_nodes()


def measure_catch_up() -> None:
    for workload in os.environ.get("WORKLOADS", "250MB 1.5MB 1kB").split():
        base, rate = Base(2), os.environ.get("RATE", "")
        station, probe = base.add_station("station", is_connected=False), base.add_station("probe")
        file_count, total_bytes = send_backlog(station, workload)
        deliver_backlog(station, base.wait_for_leader())
        base.wait_for_leader()
        os.sync()
        create_disk("copy")
        copy_seconds = measure_seconds(lambda: run_program(f"cp -a --reflink=never {base.members[0].directory}/delivered {WORK_DIRECTORY}/copy"))
        copy_seconds += measure_seconds(lambda: run_program(f"sync -f {WORK_DIRECTORY}/copy/"))
        if rate:
            run_program(f"tc qdisc add dev lo root tbf rate {rate} burst 512kb latency 20ms")
        member, probe_count, start = base.add_member(), 0, time.monotonic()
        member.start()
        while "has copied the files" not in member.log_path.read_text():
            send_probe(probe)
            probe.call_api("wait", "delivered")
            probe_count += 1
        seconds = int(member.log_path.read_text().split("duration_ms=")[1].split()[0]) / 1000
        base.wait_for_leader()
        print_figures(f"{workload} {rate}", seconds=seconds, mb_per_s=int(total_bytes / seconds / 1e6), files_per_s=int(file_count / seconds),
                      cp_and_sync_s=copy_seconds, until_voter_s=time.monotonic() - start, deliveries_meanwhile=probe_count)
        if rate:
            run_program("tc qdisc del dev lo root")
        remove_nodes()


def main() -> None:
    run_program("ip link set lo up")
    WORK_DIRECTORY.chmod(0o755)
    shutil.copy(BINARY, WORK_DIRECTORY / "courier")  # The members' users may not reach the original.
    try:
        {"throughput": measure_throughput, "failover": measure_failover, "acks": measure_acks, "catch-up": measure_catch_up}[sys.argv[2]]()
    finally:
        unmount_disks()
        shutil.rmtree(MEMORY_DIRECTORY)


if __name__ == "__main__":
    main()
