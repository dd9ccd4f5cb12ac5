#!/usr/bin/env python3
"""Print the Markdown tables of docs/routing-results.md from the results of sweep.py."""

import argparse
import json
import math
import statistics
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

from sweep import BASELINES, HEADROOM_PRESETS, REFERENCE_PRESETS, SCENARIOS, SEEDS

Result = dict[str, Any]
# The results of one scenario and seed, by run name.
Trial = dict[str, Result]
Measure = Callable[[Trial], float]
# A heading, a measure, and the format of its values.
Column = tuple[str, Measure, str]


def get_hours(result: Result, key: str = "byte_p99_s") -> float:
    return math.inf if result[key] is None else float(result[key]) / 3600


def count_link_bytes(result: Result) -> float:
    return float(result["station_link_bytes"] + result["relay_link_bytes"] + result["base_link_bytes"])


def compute_ratio(numerator: float, denominator: float) -> float:
    if numerator == denominator:
        return 1
    return numerator / denominator if denominator else math.inf


def load_trials(result_directory: Path) -> dict[str, list[Trial]]:
    """Return the trials of each scenario. The run "best" is the baseline with the lowest byte_p99 on that seed."""
    trials: dict[str, dict[str, Trial]] = defaultdict(lambda: defaultdict(dict))
    for path in sorted(result_directory.glob("*.json")):
        scenario, seed, name = path.stem.split(".")
        trials[scenario][seed][name] = json.loads(path.read_text())
    for trial in (trial for by_seed in trials.values() for trial in by_seed.values()):
        if baselines := [trial[name] for name in BASELINES if name in trial]:
            trial["best"] = min(baselines, key=lambda result: (get_hours(result), -result["delivered_bytes"]))
    return {scenario: list(trials[scenario].values()) for scenario in SCENARIOS if scenario in trials}


def format_cell(trials: list[Trial], measure: Measure, value_format: str) -> str:
    """Return "median (highest) [number of seeds, if too few]" over the seeds that have the runs for measure."""
    values = []
    for trial in trials:
        try:
            values.append(measure(trial))
        except KeyError:
            continue
    values = [value for value in values if not math.isnan(value)]
    if not values:
        return "-"
    median, worst = value_format.format(statistics.median(values)), value_format.format(max(values))
    text = median if worst == median else f"{median} ({worst})"
    return text if len(values) >= len(SEEDS) else f"{text} [{len(values)}]"


def print_table(title: str, trials: dict[str, list[Trial]], names: Iterable[str], columns: Sequence[Column]) -> None:
    rows = [["scenario", *(column[0] for column in columns)], ["---"] * (len(columns) + 1)]
    rows += [[name, *(format_cell(trials[name], *c[1:]) for c in columns)] for name in names if name in trials]
    print(f"### {title}\n", *(f"| {' | '.join(row)} |" for row in rows), "", sep="\n")


def make_hours_column(heading: str, run: str, key: str = "byte_p99_s") -> Column:
    return heading, lambda trial: get_hours(trial[run], key), "{:.1f}"


def make_ratio_column(heading: str, run: str, reference: str, key: str = "byte_p99_s") -> Column:
    return heading, lambda trial: compute_ratio(get_hours(trial[run], key), get_hours(trial[reference], key)), "{:.2f}"


def make_column(heading: str, measure: Callable[[Result], float], value_format: str, run: str = "utility") -> Column:
    return heading, lambda trial: measure(trial[run]), value_format


def measure_excess_ratio(trial: Trial) -> float:
    """Return NaN if the best baseline is within 2% of the bound, because the ratio is then noise."""
    bound_hours = get_hours(trial["bound"])
    if get_hours(trial["best"]) < 1.02 * bound_hours:
        return math.nan
    return compute_ratio(get_hours(trial["utility"]) - bound_hours, get_hours(trial["best"]) - bound_hours)


def measure_reset_ratio(trial: Trial) -> float:
    keys = ("byte_p50_s", "byte_p99_s", "p99_s")
    return max(compute_ratio(get_hours(trial["utility-reset"], key), get_hours(trial["utility"], key)) for key in keys)


def list_dropout_columns(key: str) -> list[Column]:
    def measure(result: Result) -> float:
        return get_hours(result["dropout"], key)

    runs = ("utility", "utility-oracle", "utility-repair-everything", "utility-never-repair")
    return [
        *(make_column(run.removeprefix("utility-"), measure, "{:.1f}", run) for run in runs),
        ("utility / oracle", lambda trial: measure(trial["utility"]) / measure(trial["utility-oracle"]), "{:.2f}"),
    ]


def print_latency_tables(trials: dict[str, list[Trial]]) -> None:
    runs = ("bound", "utility", *BASELINES)
    print_table("byte_p99 in hours", trials, SCENARIOS, [
        make_column("files, thousands", lambda r: r["offered_files"] / 1000, "{:.0f}", "bound"),
        *(make_hours_column(run, run) for run in runs),
    ])
    print_table("byte_p99 of utility relative to others", trials, SCENARIOS, [
        *(make_ratio_column(run, "utility", run) for run in ("custody", "spray", "bound")),
        make_ratio_column("best baseline", "utility", "best"),
        ("excess over the bound / best baseline's", measure_excess_ratio, "{:.2f}"),
    ])
    print_table("Other latencies of utility", trials, SCENARIOS, [
        make_column("undelivered files", lambda r: r["offered_files"] - r["delivered_files"], "{:.0f}"),
        make_ratio_column("byte_p50 / best baseline's", "utility", "best", "byte_p50_s"),
        make_ratio_column("p99 / best baseline's", "utility", "best", "p99_s"),
        make_ratio_column("urgent_p99 / earliest", "utility", "bound", "urgent_p99_s"),
        ("with / without clock resets", measure_reset_ratio, "{:.2f}"),
        make_hours_column("hours until protected or delivered, p50", "utility", "protected_p50_s"),
        make_hours_column("p99", "utility", "protected_p99_s"),
    ])


def print_failure_tables(trials: dict[str, list[Trial]]) -> None:
    for files, key in (("offered in the next 48 h", "offered_byte_p99_s"), ("that the relays held", "held_byte_p99_s")):
        print_table(f"Dead or away: byte_p99 in hours of files {files}", trials, ["dropout"], list_dropout_columns(key))
    print_table("Stale acks", trials, ["govan", "acklag", "small-disk"], [
        make_column("completing offers refused by the base", lambda r: r["base_completing_refusals"], "{:,.0f}"),
        make_column("by relays", lambda r: r["relay_completing_refusals"], "{:,.0f}"),
        make_column("largest ack, bytes", lambda r: r["max_ack_bytes"], "{:,.0f}"),
        make_column("fullest relay", lambda r: r["peak_disk_share"], "{:.0%}"),
        make_column("stored bytes already delivered", lambda r: r["stale_disk_share"], "{:.0%}"),
    ])
    print_table("Duplicates", trials, ["funnel"], [
        make_column("peak pieces in flight", lambda r: r["peak_piece_count"], "{:,.0f}"),
        *(
            make_column(heading, lambda r: r["duplicate_files"] / r["offered_files"], "{:.2%}", run)
            for heading, run in (("files with duplicates", "utility"), ("when index-blind", "utility-blind"))
        ),
        make_column("base link bytes per byte", lambda r: r["base_link_bytes"] / r["delivered_bytes"], "{:.3f}"),
    ])


def measure_load_shortfall(trial: Trial) -> float:
    return 1 - compute_ratio(trial["utility-sustained"]["sustained_load"], trial["bound-sustained"]["sustained_load"])


def print_cost_tables(trials: dict[str, list[Trial]]) -> None:
    print_table("Sustained load at a deadline of 72 h", trials, ["govan"], [
        make_column("bound", lambda r: r["sustained_load"], "{:.2f}", "bound-sustained"),
        make_column("utility", lambda r: r["sustained_load"], "{:.2f}", "utility-sustained"),
        ("shortfall", measure_load_shortfall, "{:.0%}"),
    ])
    print_table("Cost", trials, (*REFERENCE_PRESETS, "small-disk", *HEADROOM_PRESETS), [
        *(
            make_column(heading, lambda r: count_link_bytes(r) / r["delivered_bytes"], "{:.1f}", run)
            for heading, run in (("link bytes per delivered byte", "utility"), ("of the best baseline", "best"))
        ),
        make_column("control share", lambda r: r["control_bytes"] / count_link_bytes(r), "{:.3%}"),
        make_column("simulator CPU seconds", lambda r: r["cpu_s"], "{:.0f}"),
        make_column("simulator memory, GiB", lambda r: r["max_rss_kib"] / 2**20, "{:.1f}"),
    ])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result_directory", type=Path)
    trials = load_trials(parser.parse_args().result_directory)
    print_latency_tables(trials)
    print_failure_tables(trials)
    print_cost_tables(trials)


if __name__ == "__main__":
    main()
