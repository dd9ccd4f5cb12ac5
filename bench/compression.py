#!/usr/bin/env python3
"""Moves real files through a link that counts and limits its bytes, with courier and with `rsync -z`.

ratios   prints file bytes per link byte for each subdirectory of the corpus, beside the ratio of `xz -6`.
goodput  prints the rate of file bytes on a slow link, for several copies of the corpus.

Link bytes are the TCP payload of both directions, so they include TLS, gossip, manifests and padding.
Courier sends k pieces of each file to a relay and from there to the base; its figures are the mean of both hops.
"""

import argparse
import contextlib
import filecmp
import lzma
import os
import pathlib
import shutil
import socket
import subprocess
import tempfile
import threading
import time

HOST = "127.0.0.1"


class Link:
    """Forwards one loopback connection to target_port, at no more than bytes_per_second in each direction."""

    def __init__(self, target_port, bytes_per_second):
        self.listener = socket.create_server((HOST, 0))
        self.port = self.listener.getsockname()[1]
        self.bytes_per_second = bytes_per_second
        self.byte_counts = [0, 0]
        self.ends: tuple[socket.socket, ...] = ()
        threading.Thread(target=self.accept_connection, args=(target_port,), daemon=True).start()

    def accept_connection(self, target_port):
        with self.listener:
            ends = self.ends = self.listener.accept()[0], socket.create_connection((HOST, target_port))
        for direction in (0, 1):
            ends[direction].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self.forward_bytes, args=(ends, direction), daemon=True).start()

    def forward_bytes(self, ends, direction):
        due_time = 0
        with contextlib.suppress(OSError):
            while data := ends[direction].recv(1 << 16):
                self.byte_counts[direction] += len(data)
                due_time = max(due_time, time.monotonic() - 0.01) + len(data) / self.bytes_per_second
                time.sleep(max(0, due_time - time.monotonic()))
                ends[1 - direction].sendall(data)
            ends[1 - direction].shutdown(socket.SHUT_WR)

    def cut_connection(self) -> None:
        for end in self.ends:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def run_command(*arguments):
    subprocess.run(arguments, check=True, capture_output=True)


def find_free_port():
    with socket.create_server((HOST, 0)) as listener:
        return listener.getsockname()[1]


@contextlib.contextmanager
def run_daemon(*arguments):
    with subprocess.Popen(arguments, stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.terminate()


def list_files(directory):
    return sorted(path for path in directory.rglob("*") if path.is_file())


def check_copy(source, copy):
    for path in list_files(source):
        if not filecmp.cmp(path, copy / path.relative_to(source), shallow=False):
            raise SystemExit(f"the copy of {path} in {copy} differs")


def measure_courier(courier, source, bytes_per_second):
    """Returns the link bytes and the seconds of a hop, and the seconds of acceptance."""
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as daemons:
        root, ports = pathlib.Path(name), {}
        run_command(courier, "init", "fleet", root / "fleet")
        for role in ("base", "station", "relay"):
            run_command(courier, "init", "node", root / role, "--fleet", root / "fleet", "--name", role, "--role", role)
            (root / role / "courier.toml").write_text('discovery = false\npolicy = "exact"\n')
            ports[role] = find_free_port()
            daemons.enter_context(run_daemon(courier, "run", "-d", root / role, "--listen", f"{HOST}:{ports[role]}"))
            run_command(courier, "wait", "-d", root / role, "--until", "ready")

        def run_contact(sender: str, receiver: str) -> Link:
            link = Link(ports[receiver], bytes_per_second)
            run_command(courier, "connect", "-d", root / sender, f"{HOST}:{link.port}")
            run_command(courier, "wait", "-d", root / receiver, "--until", "contact-done", "--timeout", "1h")
            return link

        # A station recodes camera files only once it has heard which release the base runs.
        run_contact("base", "relay").cut_connection()
        run_contact("relay", "station").cut_connection()
        start_time = time.monotonic()
        run_command(courier, "send", "-d", root / "station", source)
        accepted_time = time.monotonic()
        link_bytes = sum(run_contact("station", "relay").byte_counts) + sum(run_contact("relay", "base").byte_counts)
        hop_seconds = (time.monotonic() - accepted_time) / 2
        check_copy(source, root / "base/delivered/station" / source.name)
        return link_bytes / 2, hop_seconds, accepted_time - start_time


def measure_rsync(source, bytes_per_second):
    """Is measure_courier for one unencrypted hop of rsync -z."""
    with tempfile.TemporaryDirectory() as name:
        root, port = pathlib.Path(name), find_free_port()
        owner = "uid = 0\ngid = 0\n" if os.geteuid() == 0 else ""
        (root / "rsyncd.conf").write_text(f"use chroot = no\nreverse lookup = no\n{owner}[copy]\npath = {root}\nread only = no\n")
        with run_daemon("rsync", "--daemon", "--no-detach", f"--address={HOST}", f"--port={port}", f"--config={root}/rsyncd.conf"):
            wait_for_listener(port)
            link, start_time = Link(port, bytes_per_second), time.monotonic()
            run_command("rsync", "-rz", "--fsync", "--chmod=u+w", source, f"rsync://{HOST}:{link.port}/copy/")
            hop_seconds = time.monotonic() - start_time
        check_copy(source, root / source.name)
        return sum(link.byte_counts), hop_seconds, 0


def wait_for_listener(port):
    for _ in range(1000):
        with contextlib.suppress(ConnectionRefusedError), socket.create_connection((HOST, port)):
            return
        time.sleep(0.01)
    raise SystemExit(f"nothing listens on port {port}")


def copy_corpus(kinds, destination, copy_count):
    """Makes each further copy differ in its first and last bytes, so that no tool can skip it as known."""
    for index in range(copy_count):
        for kind in kinds:
            (destination / str(index) / kind.name).mkdir(parents=True)
            for path in list_files(kind):
                content, mark = path.read_bytes(), b"%06d" % (900_000 + index) if index else b""
                (destination / str(index) / kind.name / path.name).write_bytes(mark + content[len(mark) :] + mark)
    return sum(path.stat().st_size for path in list_files(destination))


def print_ratios(options, kinds, source):
    print("kind", "file_bytes", *options.courier, "rsync -z", "xz -6", sep="\t")
    xz_bytes = {kind: sum(len(lzma.compress(path.read_bytes(), preset=6)) for path in list_files(kind)) for kind in kinds}
    for name, selected in [(kind.name, [kind]) for kind in kinds] + [("all", kinds)]:
        file_bytes = copy_corpus(selected, source, 1)
        sizes = [measure_courier(courier, source, float("inf"))[0] for courier in options.courier]
        sizes += [measure_rsync(source, float("inf"))[0], sum(xz_bytes[kind] for kind in selected)]
        print(name, file_bytes, *(f"{file_bytes / size:.3f}" for size in sizes), sep="\t", flush=True)
        shutil.rmtree(source)


def print_goodput(options, kinds, source):
    file_bytes, bytes_per_second = copy_corpus(kinds, source, options.copies), options.mbit * 1e6 / 8
    results = {courier: measure_courier(courier, source, bytes_per_second) for courier in options.courier}
    results["rsync -z"] = measure_rsync(source, bytes_per_second)
    print("tool", "file_bytes", "accept_s", "hop_s", "mbit_s", "ratio", sep="\t")
    for tool, (link_bytes, hop_seconds, accept_seconds) in results.items():
        figures = accept_seconds, hop_seconds, file_bytes * 8e-6 / hop_seconds, file_bytes / link_bytes
        print(tool, file_bytes, *(f"{figure:.2f}" for figure in figures), sep="\t")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=["ratios", "goodput"])
    parser.add_argument("corpus", type=pathlib.Path, help="a directory with one subdirectory for each kind of file")
    parser.add_argument("courier", nargs="+", help="the binaries to compare")
    parser.add_argument("--mbit", type=float, default=200, help="goodput: the link's rate")
    parser.add_argument("--copies", type=int, default=15, help="goodput: the number of copies of the corpus")
    options = parser.parse_args()
    kinds = sorted(path for path in options.corpus.iterdir() if path.is_dir() and path.name != "licences")
    with tempfile.TemporaryDirectory() as name:
        {"ratios": print_ratios, "goodput": print_goodput}[options.mode](options, kinds, pathlib.Path(name) / "input")


if __name__ == "__main__":
    main()
