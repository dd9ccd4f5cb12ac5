#!/usr/bin/env python3
"""Run the simulations behind docs/routing-results.md. report.py turns the results into its tables.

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
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from fnmatch import fnmatch
from pathlib import Path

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
}
SCENARIOS = (*REFERENCE_PRESETS, *OTHER_PRESETS, *IMPORTS, *HEADROOM_PRESETS)
BASELINES = ("custody", "spray", "epidemic", "prophet", "maxprop", "fixed-code", "first")
HEADROOM_BASELINES = {"custody": ("custody:order=oldest",), "epidemic": ("epidemic",)}


@dataclass(frozen=True)
class Run:
    scenario: str
    seed: int
    name: str
    arguments: tuple[str, ...]

    def get_result_path(self, result_directory: Path) -> Path:
        return result_directory / f"{self.scenario}.{self.seed}.{self.name}.json"


def list_run_arguments(scenario: str) -> dict[str, tuple[str, ...]]:
    """Return the policy and the further options of `courier simulate` for each run on scenario."""
    runs: dict[str, tuple[str, ...]] = {"bound": ("bound",), "utility": ("utility",)}
    if scenario in HEADROOM_PRESETS:
        return runs | HEADROOM_BASELINES
    runs |= {name: (name, "--tune") for name in BASELINES}
    runs["utility-reset"] = ("utility", "--reset-relay-clocks")
    if scenario == "govan":
        runs |= {f"{name}-sustained": (name, "--deadline", "72h") for name in ("bound", "utility")}
    if scenario == "dropout":
        runs["utility-oracle"] = ("utility", "--death-oracle")
        runs |= {name: (name,) for name in ("utility-repair-everything", "utility-never-repair")}
    if scenario == "funnel":
        runs["utility-blind"] = ("utility", "--index-blind")
    return runs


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
    command += ["--merge-below", options.merge_below]
    with tempfile.TemporaryFile() as output, subprocess.Popen(command, stdout=output) as process:
        _, status, usage = os.wait4(process.pid, 0)
        if status != 0:
            print(f"{run} failed with exit code {os.waitstatus_to_exitcode(status)}", file=sys.stderr)
            return False
        output.seek(0)
        result = json.load(output) | {"cpu_s": usage.ru_utime + usage.ru_stime, "max_rss_kib": usage.ru_maxrss}
    run.get_result_path(options.result_directory).write_text(json.dumps(result) + "\n")
    return True


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("result_directory", type=Path)
    parser.add_argument("--courier", default="courier", help="path of the binary")
    parser.add_argument("--data-directory", type=Path, help="has plans/ and traces/; without it they are omitted")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS, metavar="NAME")
    parser.add_argument("--seeds", nargs="+", type=int, default=SEEDS)
    parser.add_argument("--runs", nargs="+", default=["*"], metavar="PATTERN", help="only runs with matching names")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="concurrent runs; each needs 1 GiB or more")
    parser.add_argument("--finalists", type=int, metavar="N", help="tune on the first seed; repeat only the N best")
    parser.add_argument("--merge-below", default="0", metavar="SIZE", help="passed to every run")
    return parser.parse_args()


def list_runs(options: argparse.Namespace) -> list[Run]:
    runs = [
        Run(scenario, seed, name, arguments)
        for scenario in options.scenarios
        if options.data_directory or scenario not in IMPORTS
        for seed in options.seeds
        for name, arguments in list_run_arguments(scenario).items()
        if any(fnmatch(name, pattern) for pattern in options.runs)
    ]
    return sorted(runs, key=lambda run: not run.name.endswith("-sustained"))  # the longest first


def select_finalists(options: argparse.Namespace, runs: list[Run]) -> Iterator[Run]:
    """Yield the runs of the baselines that were best on the first seed, with the parameters found there."""
    for run in runs:
        paths = {
            name: replace(run, seed=options.seeds[0], name=name).get_result_path(options.result_directory)
            for name in BASELINES
        }
        results = {name: json.loads(path.read_text()) for name, path in paths.items() if path.exists()}
        ranking = sorted((r["byte_p99_s"] or math.inf, -r["delivered_bytes"], name) for name, r in results.items())
        if run.name in [name for *_, name in ranking[: options.finalists]]:
            yield replace(run, arguments=(results[run.name]["policy"],))


def simulate_missing_runs(options: argparse.Namespace, runs: Iterable[Run]) -> bool:
    missing = [run for run in runs if not run.get_result_path(options.result_directory).exists()]
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(options.jobs) as pool:
        directories = {(run.scenario, run.seed): Path(scratch, f"{run.scenario}.{run.seed}") for run in missing}
        list(pool.map(lambda key: create_scenario(options, *key, directories[key]), directories))
        successes = list(pool.map(lambda run: simulate_run(options, run, directories[run.scenario, run.seed]), missing))
    return all(successes)


def main() -> int:
    options = parse_options()
    options.result_directory.mkdir(parents=True, exist_ok=True)
    runs = list_runs(options)
    later = [r for r in runs if options.finalists and r.name in BASELINES and r.seed != options.seeds[0]]
    is_successful = simulate_missing_runs(options, [run for run in runs if run not in later])
    is_successful &= simulate_missing_runs(options, select_finalists(options, later))
    return 0 if is_successful else 1


if __name__ == "__main__":
    sys.exit(main())
