"""Calibrates hard_disk.py: writes the mix with rsync --fsync and reads it back. The last line is the write rate in MB/s."""

import argparse
import time

from hard_disk import HardDisk
from harness import (
    count_bytes,
    open_fleet,
    run_command,
    verify_copy,
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(total_mb=1000)


def run_benchmark(args: argparse.Namespace) -> None:
    with open_fleet(args) as (fleet, input_directory):
        disk, megabytes = HardDisk(fleet.directory / "disk"), count_bytes(input_directory) / 1e6
        try:
            disk.is_delayed.value, start_time = 1, time.monotonic()
            run_command("rsync", "-r", "--fsync", f"{input_directory}/", disk.mount_directory)
            write_rate = megabytes / (time.monotonic() - start_time)
            disk.drop_cache()
            disk.is_delayed.value, start_time = 1, time.monotonic()
            verify_copy(input_directory, disk.mount_directory)
            print(f"read {megabytes / (time.monotonic() - start_time):.1f} MB/s\n{write_rate:.1f}")
        finally:
            disk.close()
