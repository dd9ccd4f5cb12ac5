#!/usr/bin/env python3
"""Measures contacts between real processes on real content. Every benchmark prints its headline figure last.

It runs in a network namespace that has only loopback, and keeps its files in TMPDIR. Nodes take their cores from the
affinity mask, so start it under taskset. It needs Python 3.11, iproute2 and util-linux; disks, disk-baseline and windows need root.

example: taskset -c 0-7 bench/contacts/measure.py peers bin/courier DATA_DIRECTORY --rate-mbit 400 --tools rsync-z,courier
"""

import argparse
import os
import sys
from pathlib import Path

import burst
import codec
import crowd
import disk_baseline
import disks
import fast_link
import first_copy
import mix
import peers
import phases
import unloading
import windows
from harness import run_command

BENCHMARKS = [
    burst,
    codec,
    crowd,
    disk_baseline,
    disks,
    fast_link,
    first_copy,
    mix,
    peers,
    phases,
    unloading,
    windows,
]
NAMESPACE_VARIABLE = "COURIER_BENCH_NAMESPACE"


def parse_arguments() -> argparse.Namespace:
    root_parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    subparsers = root_parser.add_subparsers(required=True, metavar="BENCHMARK")
    for module in BENCHMARKS:
        description = module.__doc__ or ""
        parser = subparsers.add_parser(
            module.__name__.replace("_", "-"), help=description.splitlines()[0].replace("%", "%%"), description=description
        )
        parser.add_argument("binary", type=lambda path: Path(path).resolve())
        parser.add_argument("data_directory", type=Path, help="has the files of SOURCE_PATTERNS in mix.py")
        parser.add_argument("--input-directory", type=Path, help="an existing output of mix; by default one is generated")
        parser.add_argument("--seed", type=int, default=1, help="of the generated files")
        parser.add_argument("--total-mb", type=int)
        parser.add_argument("--large-file-mb", type=int, default=0, help="size of one JPEG archive and one miniSEED file")
        parser.add_argument("--cores", type=int, default=2, help="cores per node, from the start of the affinity mask")
        parser.add_argument("--rate-mbit", type=int, default=0, help="link rate, which all contacts share; 0 is unlimited")
        parser.add_argument("--policy", default="")
        parser.set_defaults(run_benchmark=module.run_benchmark)
        module.add_arguments(parser)
    return root_parser.parse_args()


def enter_network_namespace() -> None:
    """Restarts the script in new network and mount namespaces."""
    if os.environ.get(NAMESPACE_VARIABLE) != "1":
        os.environ[NAMESPACE_VARIABLE] = "1"
        user_flags = [] if os.geteuid() == 0 else ["--map-root-user"]
        os.execvp("unshare", ["unshare", "--net", "--mount", *user_flags, sys.executable, "-u", *sys.argv])
    run_command("ip", "link", "set", "lo", "up")


if __name__ == "__main__":
    arguments = parse_arguments()
    enter_network_namespace()
    arguments.run_benchmark(arguments)
