#!/usr/bin/env python3
"""Run the simulations behind docs/routing-results.md. report.py turns the results into its tables.

Baselines with parameters go through three stages:

1. Each is tuned on the first seed, with small files merged.
2. On every other seed, those that came close to the best are tuned again; the rest keep their parameters.
3. The leaders of each seed run at full size, and then those that lead after these results.

Each run writes RESULT_DIRECTORY/SCENARIO.SEED.RUN.json and is skipped if that file exists, so an
interrupted sweep resumes, and deleting files repeats their runs.
"""

import argparse
import json
import math
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from fnmatch import fnmatch
from pathlib import Path
from typing import Any

Result = dict[str, Any]

SEEDS = range(101, 106)
REFERENCE_PRESETS = ("govan", "dropout", "acklag", "funnel")
OTHER_PRESETS = ("blackout", "weather", "route-change", "chain", "small-disk", "three", "convoy", "daylight", "shared")
# Too large to tune every baseline on.
HEADROOM_PRESETS = ("blackout-30", "tenfold")
# The path under the data directory, and the options of `courier scenario import`. The seed changes only the files.
IMPORTS = {
    "dieselnet": ("traces/dieselnet-spring2007", "--rate-factor", "100"),
    "hyccups": ("traces/hyccups-one.txt",),
    "mit-reality": ("traces/mit-reality.txt", "--start", "260d", "--end", "281d"),
    "ion-cgr-test": ("plans/ion-cgr-test.ionrc",),
    "hdtn-10nodes": ("plans/hdtn-10nodes.json", "--total-size", "1TB"),
    "hdtn-10nodes-7tb": ("plans/hdtn-10nodes.json", "--total-size", "7TB"),
}
SCENARIOS = (*REFERENCE_PRESETS, *OTHER_PRESETS, *IMPORTS, *HEADROOM_PRESETS)
TUNED_BASELINES = ("custody", "spray", "epidemic", "prophet", "maxprop", "fixed-code")
# The run by which each baseline is ranked. Merging files can double the latency of "first", which has no parameters.
RANKING_RUNS = {name: f"{name}-search" for name in TUNED_BASELINES} | {"first": "first"}
HEADROOM_BASELINES = {"custody": ("custody:order=oldest",), "epidemic": ("epidemic",)}
# The reference presets have targets relative to these, so they are always tuned and run at full size.
TARGET_BASELINES = ("custody", "spray")
MERGED_PRESETS = {*REFERENCE_PRESETS, *OTHER_PRESETS} - {"three"}
SEARCH_MERGE_SIZE = "1GB"
# Stage 2 tunes the baselines within this factor of the best byte_p99. On the traces, flooding is at the bound;
# on convoy, the first seed does not predict the leader.
TUNING_FACTORS = dict.fromkeys(SCENARIOS, 1.1) | dict.fromkeys(REFERENCE_PRESETS, 1.25)
TUNING_FACTORS |= dict.fromkeys(("dieselnet", "hyccups", "mit-reality"), 0) | {"convoy": math.inf}
# Stage 3 runs those within the factor by which merging can raise their byte_p99 (journal/baselines.md).
MERGE_PENALTIES = dict.fromkeys(TUNED_BASELINES, 1.05) | {"epidemic": 1.2, "maxprop": 1.2}


@dataclass(frozen=True)
class Run:
    scenario: str
    seed: int
    name: str
    # The policy and further options of `courier simulate`.
    arguments: tuple[str, ...] = ()

    def get_result_path(self, result_directory: Path) -> Path:
        return result_directory / f"{self.scenario}.{self.seed}.{self.name}.json"


def get_hours(result: Result, key: str = "byte_p99_s") -> float:
    return math.inf if result[key] is None else float(result[key]) / 3600


def load_results(result_directory: Path, scenario: str, seed: int, runs: dict[str, str]) -> dict[str, Result]:
    """Return the results of the finished runs, under the keys that they have in runs."""
    paths = {name: Run(scenario, seed, run).get_result_path(result_directory) for name, run in runs.items()}
    return {name: json.loads(path.read_text()) for name, path in paths.items() if path.exists()}


def is_contender(scenario: str, searches: dict[str, Result], baseline: str, max_factor: float) -> bool:
    has_target = scenario in REFERENCE_PRESETS and baseline in TARGET_BASELINES
    return has_target or get_hours(searches[baseline]) <= max_factor * min(map(get_hours, searches.values()))


def make_search_run(scenario: str, seed: int, policy: str) -> Run:
    """Return a run that tunes policy, unless it has parameters."""
    merge_size = SEARCH_MERGE_SIZE if scenario in MERGED_PRESETS else "0"
    return Run(scenario, seed, f"{policy.partition(':')[0]}-search", (policy, "--tune", "--merge-below", merge_size))


def list_first_searches(_result_directory: Path, scenario: str, seed: int) -> list[Run]:
    is_searched = seed == SEEDS[0] and scenario not in HEADROOM_PRESETS
    return [make_search_run(scenario, seed, name) for name in TUNED_BASELINES if is_searched]


def list_later_searches(result_directory: Path, scenario: str, seed: int) -> list[Run]:
    searches = load_results(result_directory, scenario, SEEDS[0], RANKING_RUNS)
    factor = TUNING_FACTORS[scenario]
    return [
        make_search_run(scenario, seed, name if is_contender(scenario, searches, name, factor) else result["policy"])
        for name, result in searches.items()
        if name in TUNED_BASELINES
    ]


def list_leader_runs(result_directory: Path, scenario: str, seed: int) -> list[Run]:
    searches = load_results(result_directory, scenario, seed, RANKING_RUNS)
    searches |= load_results(result_directory, scenario, seed, {name: name for name in searches})
    return [
        Run(scenario, seed, name, (result["policy"],))
        for name, result in searches.items()
        if name in TUNED_BASELINES and is_contender(scenario, searches, name, MERGE_PENALTIES[name])
    ]


def list_untuned_runs(_result_directory: Path, scenario: str, seed: int) -> list[Run]:
    runs: dict[str, tuple[str, ...]] = {name: (name,) for name in ("bound", "protocol-bound", "utility")}
    if scenario in HEADROOM_PRESETS:
        return [Run(scenario, seed, *item) for item in (runs | HEADROOM_BASELINES).items() if seed == SEEDS[0]]
    runs |= {"first": ("first",), "utility-reset": ("utility", "--reset-relay-clocks")}
    if scenario == "small-disk":  # at full size, one run takes over 10 minutes
        runs["first"] += ("--merge-below", SEARCH_MERGE_SIZE)
    if scenario == "govan":
        runs |= {f"{name}-sustained": (name, "--deadline", "72h") for name in ("bound", "utility")}
    if scenario == "dropout":
        runs["utility-oracle"] = ("utility", "--death-oracle")
        runs |= {name: (name,) for name in ("utility-repair-everything", "utility-never-repair")}
    if scenario == "funnel":
        runs["utility-blind"] = ("utility", "--index-blind")
    return [Run(scenario, seed, *item) for item in runs.items()]


def create_scenario(options: argparse.Namespace, scenario: str, seed: int, directory: Path) -> None:
    if scenario in IMPORTS:
        path, *import_options = IMPORTS[scenario]
        arguments = ["import", str(options.data_directory / path), *import_options]
    else:
        arguments = ["generate", scenario]
    subprocess.run([options.courier, "scenario", *arguments, directory, "--seed", str(seed)], check=True)


def simulate_run(options: argparse.Namespace, run: Run, directory: Path) -> bool:
    """Store the result of run with its CPU time and peak memory, and return whether it succeeded."""
    command = [options.courier, "simulate", directory, "--json", "--seed", str(run.seed), "--policy", *run.arguments]
    with tempfile.TemporaryFile() as output, subprocess.Popen(command, stdout=output) as process:
        _, status, usage = os.wait4(process.pid, 0)
        if status != 0:
            print(f"{run} failed with exit code {os.waitstatus_to_exitcode(status)}", file=sys.stderr)
            return False
        output.seek(0)
        result = json.load(output) | {"cpu_s": usage.ru_utime + usage.ru_stime, "max_rss_kib": usage.ru_maxrss}
    run.get_result_path(options.result_directory).write_text(json.dumps(result) + "\n")
    return True


def execute_run(options: argparse.Namespace, run: Run) -> bool:
    with tempfile.TemporaryDirectory(prefix=f"{run.scenario}.{run.seed}.") as directory:
        create_scenario(options, run.scenario, run.seed, Path(directory))
        return simulate_run(options, run, Path(directory))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("result_directory", type=Path)
    parser.add_argument("--courier", default="courier", help="path of the binary")
    parser.add_argument("--data-directory", type=Path, help="has plans/ and traces/; without it they are omitted")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS, metavar="NAME")
    parser.add_argument("--seeds", nargs="+", type=int, default=SEEDS, help=f"baselines need seed {SEEDS[0]} first")
    parser.add_argument("--runs", nargs="+", default=["*"], metavar="PATTERN", help="only runs with matching names")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="concurrent runs; each needs 1 GiB or more")
    return parser.parse_args()


def simulate_missing_runs(options: argparse.Namespace, runs: Iterable[Run]) -> bool:
    missing = [run for run in runs if not run.get_result_path(options.result_directory).exists()]
    with ThreadPoolExecutor(options.jobs) as pool:
        successes = list(pool.map(lambda run: execute_run(options, run), missing))
    return all(successes)


def main() -> int:
    options = parse_options()
    options.result_directory.mkdir(parents=True, exist_ok=True)
    scenarios = [name for name in options.scenarios if options.data_directory or name not in IMPORTS]
    is_successful = True
    for list_runs in (list_untuned_runs, list_first_searches, list_later_searches, list_leader_runs, list_leader_runs):
        runs = [
            run
            for scenario in scenarios
            for seed in options.seeds
            for run in list_runs(options.result_directory, scenario, seed)
            if any(fnmatch(run.name, pattern) for pattern in options.runs)
        ]
        is_successful &= simulate_missing_runs(options, runs)
    return 0 if is_successful else 1


if __name__ == "__main__":
    sys.exit(main())
