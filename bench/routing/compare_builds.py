#!/usr/bin/env python3
"""Simulate the same fleets with several builds or options, and compare each with the first.

    compare_builds.py SUITE SEEDS 'BINARY [OPTION...]'...
    compare_builds.py mixed 11-12 courier-0.4.0 'bin/courier --stays 0.1' 'bin/courier --blind-stays {stay_share}'

A variant is a courier binary and options of its command "simulate". An option may name a key of the previous variant's
result on the same fleet in braces. Two options are this script's. With --wrong-plan, the plan of an even seed is 7 hours
late, and in that of an odd seed the relays have exchanged their names. --estimate-load sets "sustained_load" for a deadline
of 72 hours from up to four runs, where --deadline takes about eight. Fleets and results are kept in the work directory, the
results by the hash of the binary. Seeds 1 to 10 are for tuning, and those from 11 for reporting.
"""

from __future__ import annotations

import argparse
import csv
import functools
import hashlib
import json
import math
import os
import random
import shlex
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

Result = dict[str, Any]


class Family(NamedTuple):
    name: str
    script: str | None = None  # None: "courier scenario generate" knows the name.


def list_families(script: str | None, names: str) -> list[Family]:
    return [Family(name, script) for name in names.split()]


FIELD_NAMES = "polar-mixed mass-dropout slow-acks mine-funnel crew-rotation midway-hut volcano-attrition"
DISPATCHED_NAMES = "late-acks dispatched-shuttle dispatched-funnel dispatched-handoffs dispatched-reassigned"

SUITES = {
    "mixed": list_families("field_fleets.py", FIELD_NAMES)
    + list_families("dispatched_fleets.py", DISPATCHED_NAMES)
    + list_families(None, "govan weather funnel acklag chain route-change"),
    "planned": list_families("planned_fleets.py", " ".join("planned-" + name for name in FIELD_NAMES.split() if name != "mass-dropout"))
    + list_families(None, "timetable satellites"),
    "errands": list_families("field_fleets.py", "station-errands"),
}


def parse_seeds(text: str) -> range:
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def select_families(suite: str) -> list[Family]:
    """Return the families of a suite, or of a comma-separated list of names."""
    known = {family.name: family for families in SUITES.values() for family in families}
    return SUITES.get(suite) or [known.get(name, Family(name)) for name in suite.split(",")]


def generate_fleet(family: Family, seed: int, binary: str, work_directory: Path) -> Path:
    directory = work_directory / "fleets" / f"{Path(family.name).stem}-{seed}"
    if not directory.exists():
        directory.parent.mkdir(parents=True, exist_ok=True)
        program = [sys.executable, str(Path(__file__).with_name(family.script))] if family.script else [binary, "scenario", "generate"]
        with tempfile.TemporaryDirectory(dir=work_directory) as temporary_directory:
            output = Path(temporary_directory, "fleet")
            subprocess.run([*program, family.name, output, "--seed", str(seed)], check=True, stdout=subprocess.DEVNULL)
            output.rename(directory)
    return directory


def falsify_plan(fleet: Path, parent_directory: Path) -> Path:
    """Return a scenario that differs from fleet only in its plan."""
    seed, directory = int(fleet.name.rpartition("-")[2]), parent_directory / f"{fleet.name}-wrong"
    shutil.copytree(fleet, directory, copy_function=os.link, ignore=shutil.ignore_patterns("plan.csv"))
    nodes, plan = (list(csv.DictReader((fleet / name).read_text().splitlines())) for name in ("nodes.csv", "plan.csv"))
    names = [node["name"] for node in nodes if node["role"] == "relay" and node["kind"] not in ("depot", "gateway", "hut")]
    new_names = dict(zip(names, random.Random(seed).sample(names, len(names)))) if seed % 2 else {}
    delay = 0 if seed % 2 else 7 * 3600
    with (directory / "plan.csv").open("w", newline="") as output:
        writer = csv.writer(output)
        writer.writerow(["start_s", "end_s", "node_a", "node_b", "mbit_s"])
        for row in plan:
            ends = [new_names.get(row[key], row[key]) for key in ("node_a", "node_b")]
            writer.writerow([float(row["start_s"]) + delay, float(row["end_s"]) + delay, *ends, row["mbit_s"]])
    return directory


@functools.cache
def hash_binary(binary: str) -> str:
    return hashlib.sha256(Path(shutil.which(binary) or binary).read_bytes()).hexdigest()


def run_simulation(command: Sequence[str], fleet: Path, work_directory: Path) -> Result:
    """Return the output of "simulate", with its CPU time as "cpu_s"."""
    binary, *options = command
    key = hashlib.sha256(json.dumps([hash_binary(binary), options]).encode()).hexdigest()[:16]
    path = work_directory / "results" / f"{fleet.name}.{key}.json"
    if not path.exists():
        environment = {**os.environ, "GOMAXPROCS": "1", "GOGC": "400"}
        with subprocess.Popen([binary, "simulate", fleet, "--json", *options], stdout=subprocess.PIPE, env=environment) as process:
            output = process.stdout.read() if process.stdout else b""
            _, status, usage = os.wait4(process.pid, 0)
            process.returncode = os.waitstatus_to_exitcode(status)
        if process.returncode:
            raise SystemExit(f"{shlex.join(command)} exited with {process.returncode} on {fleet}")
        path.parent.mkdir(exist_ok=True)
        path.write_text(json.dumps({**json.loads(output), "cpu_s": usage.ru_utime + usage.ru_stime}))
    result: Result = json.loads(path.read_text())
    if "stay_s" in result:
        result["budget_share"] = result["stay_s"] / (result["vehicle_contact_s"] - result["stay_s"])
    return result


def estimate_load(command: Sequence[str], fleet: Path, work_directory: Path) -> float | None:
    """Return the load at which byte_p99 is 72 hours, by the secant method on logarithms, or None if that is below a load of 0.5."""
    deadline_s, typical_slope, tolerance = 72 * 3600, 1.6, 0.08
    points: list[tuple[float, float]] = []  # the logarithms of a load, and of its byte_p99 over the deadline
    log_load = 0.0
    while True:
        options = ["--load", f"{math.exp(log_load):.3f}"] if log_load else []
        excess = math.log((run_simulation([*command, *options], fleet, work_directory)["byte_p99_s"] or 10 * deadline_s) / deadline_s)
        points.append((log_load, excess))
        below, above = [point for point in points if point[1] <= 0], [point for point in points if point[1] > 0]
        if below and above:
            (low, low_excess), (high, high_excess) = max(below), min(above)
            log_load = low - low_excess * (high - low) / (high_excess - low_excess)
        else:
            log_load -= excess / typical_slope
        if abs(excess) < tolerance or len(points) == 4 or math.exp(log_load) < 0.5:
            return math.exp(log_load) if math.exp(log_load) >= 0.5 else None


def run_variant(variant: str, fleet: Future[Path], previous: Future[Result] | None, arguments: argparse.Namespace) -> Result:
    """Simulate one variant. The futures were submitted earlier, so waiting for them cannot deadlock the pool."""
    binary, *options = shlex.split(variant)
    if previous and "{" in variant:
        options = [option.format_map(previous.result()) for option in options]
    command = [binary, "--merge-below", arguments.merge_below, *(option for option in options if option not in ("--wrong-plan", "--estimate-load"))]
    with tempfile.TemporaryDirectory(dir=arguments.work_directory) as directory:
        scenario = falsify_plan(fleet.result(), Path(directory)) if "--wrong-plan" in options else fleet.result()
        result = run_simulation(command, scenario, arguments.work_directory)
        if "--estimate-load" in options:
            result["sustained_load"] = estimate_load(command, scenario, arguments.work_directory)
        return result


def run_variants(arguments: argparse.Namespace) -> dict[str, list[Result]]:
    """Return the result of each variant by fleet."""
    arguments.work_directory.mkdir(parents=True, exist_ok=True)
    generator = shlex.split(arguments.variants[-1])[0]
    with ThreadPoolExecutor(arguments.jobs) as pool:
        fleets = {
            f"{family.name}-{seed}": pool.submit(generate_fleet, family, seed, generator, arguments.work_directory)
            for seed in arguments.seeds
            for family in select_families(arguments.suite)
        }
        rows: dict[str, list[Future[Result]]] = {name: [] for name in fleets}
        for variant in arguments.variants:
            for name, row in rows.items():
                row.append(pool.submit(run_variant, variant, fleets[name], row[-1] if row else None, arguments))
        return {name: [future.result() for future in row] for name, row in rows.items()}


def describe_change(key: str, pairs: dict[str, tuple[Result, Result]]) -> str:
    """Describe the geometric mean of a measure's ratio to the reference, its standard error, and its range."""
    logs = {fleet: math.log(b[key] / a[key]) for fleet, (a, b) in pairs.items() if a.get(key) and b.get(key)}
    if not logs:
        values = [result[key] for _, result in pairs.values() if result.get(key) is not None]
        return f"{key}: mean {statistics.mean(values):.4g}, up to {max(values):.4g}" if values else f"{key}: not reported"
    error = statistics.stdev(logs.values()) / math.sqrt(len(logs)) if len(logs) > 1 else math.nan
    lowest, highest = min(logs, key=logs.__getitem__), max(logs, key=logs.__getitem__)
    omitted = sorted(pairs.keys() - logs.keys())
    return (
        f"{key}: {math.expm1(statistics.mean(logs.values())):+.1%} ± {error:.1%} on {len(logs)} fleets,"
        f" from {math.expm1(logs[lowest]):+.0%} ({lowest}) to {math.expm1(logs[highest]):+.0%} ({highest})"
        + (f"; ZERO OR INFINITE on {', '.join(omitted)}" if omitted else "")
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("suite", help=f"{', '.join(SUITES)}, or a comma-separated list of families and presets")
    parser.add_argument("seeds", type=parse_seeds, help="FIRST or FIRST-LAST")
    parser.add_argument("variants", nargs="+", metavar="variant")
    parser.add_argument("--keys", default="byte_p99_s,byte_p50_s,cpu_s", help="the measures to compare")
    parser.add_argument("--merge-below", default="1GB")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--work-directory", type=Path, default=Path("routing-results"))
    parser.add_argument("--verbose", action="store_true", help="also print each fleet's first measure")
    arguments = parser.parse_args()

    results = run_variants(arguments)
    keys = arguments.keys.split(",")
    if arguments.verbose:
        for fleet, row in results.items():
            print(f"{fleet:32}", *(f"{result.get(keys[0]) or math.inf:10.6g}" for result in row))
    for index, variant in enumerate(arguments.variants[1:], 1):
        print(variant)
        for key in keys:
            print("   ", describe_change(key, {fleet: (row[0], row[index]) for fleet, row in results.items()}))


if __name__ == "__main__":
    main()
