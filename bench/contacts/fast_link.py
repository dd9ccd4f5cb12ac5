"""Measures one contact's ceiling on unlimited loopback, with incompressible files so that no codec takes part.

TMPDIR selects the storage. The last line is the rate from station to relay in Gbit/s.
"""

import argparse
import json
import multiprocessing
import os
import shutil
import socket
import tempfile
import time
from pathlib import Path

from harness import (
    FIRST_PORT,
    PhaseMeter,
    count_bytes,
    limit_link_rate,
    open_fleet,
    remove_node,
    split_cores,
    transfer_pieces,
    write_random_files,
)


def send_zeros(cores: list[int], total_bytes: int) -> None:
    os.sched_setaffinity(0, cores)
    block = bytes(1 << 18)
    with socket.create_connection(("127.0.0.1", FIRST_PORT + 99)) as connection:
        for _ in range(total_bytes // len(block)):
            connection.sendall(block)


def measure_tcp_gbit(sender_cores: list[int], total_bytes: int) -> float:
    with socket.create_server(("127.0.0.1", FIRST_PORT + 99)) as listener:
        multiprocessing.get_context("fork").Process(target=send_zeros, args=(sender_cores, total_bytes)).start()
        connection, block, start_time = listener.accept()[0], bytearray(1 << 18), time.monotonic()
        while connection.recv_into(block):
            pass
    return total_bytes * 8e-9 / (time.monotonic() - start_time)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(total_mb=2000)
    parser.add_argument("--file-bytes", type=int, default=40_000_000)


def run_benchmark(args: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as name:
        args.input_directory = Path(name) / "input"
        write_random_files(args.input_directory, args.total_mb * 10**6, args.file_bytes)
        with open_fleet(args) as (fleet, input_directory):
            first_cores, second_cores = split_cores(args.cores)
            print(f"bare TCP: {measure_tcp_gbit(first_cores, 2 * 10**9):.1f} Gbit/s")
            station, base = fleet.add_node("station", "station").start(first_cores), fleet.add_node("base", "base").start(first_cores)
            first_relay, second_relay = (fleet.add_node(name, "relay").start(second_cores) for name in ("relay1", "relay2"))
            with PhaseMeter("accept", [station]) as meter:
                station.run_cli("send", input_directory)
            meter.print_report(count_bytes(input_directory))
            shutil.rmtree(input_directory)
            limit_link_rate(args.rate_mbit)
            rate_gbit = transfer_pieces("station->first relay", station, first_relay)
            transfer_pieces("station->second relay", station, second_relay)
            first_file = json.loads(second_relay.run_cli("files", "--json").splitlines()[0])
            print(f"    the second relay has the indexes {first_file.get('piece_indexes')} of its first file")
            remove_node(station)
            remove_node(second_relay)
            transfer_pieces("first relay->base->ack", first_relay, base)
            print(f"{rate_gbit:.1f}")
