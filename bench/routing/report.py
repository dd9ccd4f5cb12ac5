#!/usr/bin/env python3
"""Print the Markdown tables of docs/routing-results.md from the results of sweep.py."""

import argparse
import json
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from sweep import HEADROOM_PRESETS, RANKING_RUNS, REFERENCE_PRESETS, SCENARIOS, SEEDS, Result, get_hours

# The results of one scenario and seed, by run name.
Trial = dict[str, Result]
TrialsByScenario = dict[str, list[Trial]]


@dataclass(frozen=True)
class Measure:
    heading: str
    compute_value: Callable[[Trial], float]
    format_value: Callable[[float], str] = "{:.2f}".format
    limit: float | None = None
    is_higher_better: bool = False
    # True if no policy can do better than the protocol bound does in the place of utility.
    is_bounded: bool = False

    def list_values(self, trials: Iterable[Trial]) -> list[float]:
        """Omit the trials that lack a run or in which the measure is undefined."""
        values = []
        for trial in trials:
            try:
                values.append(self.compute_value(trial))
            except KeyError:
                continue
        return [value for value in values if not math.isnan(value)]

    def is_miss(self, value: float) -> bool:
        return self.limit is not None and (value < self.limit if self.is_higher_better else value > self.limit)

    def format_limit(self) -> str:
        return "" if self.limit is None else f"{'≥' if self.is_higher_better else '≤'} {self.format_value(self.limit)}"

    def format_cell(self, trials: list[Trial]) -> str:
        """Return "median (worst) [seed count, if too low] †count of the seeds on which the limit is infeasible"."""
        if not (values := self.list_values(trials)):
            return "-"
        median, worst = (
            f"**{self.format_value(value)}**" if self.is_miss(value) else self.format_value(value)
            for value in (statistics.median(values), min(values) if self.is_higher_better else max(values))
        )
        text = median if worst == median else f"{median} ({worst})"
        if len(values) < len(SEEDS):
            text += f" [{len(values)}]"
        ideal_trials = (trial | {"utility": trial["protocol-bound"]} for trial in trials if self.is_bounded)
        if infeasible_count := sum(map(self.is_miss, self.list_values(ideal_trials))):
            text += f" †{infeasible_count}"
        return text


def load_trials(result_directory: Path) -> TrialsByScenario:
    """The run "best" is the baseline with the lowest byte_p99 on that seed at full size."""
    trials: dict[str, dict[str, Trial]] = defaultdict(lambda: defaultdict(dict))
    for path in sorted(result_directory.glob("*.json")):
        scenario, seed, name = path.stem.split(".")
        trials[scenario][seed][name] = json.loads(path.read_text())
    for trial in (trial for by_seed in trials.values() for trial in by_seed.values()):
        if baselines := [trial[name] for name in RANKING_RUNS if name in trial]:
            trial["best"] = min(baselines, key=lambda r: (get_hours(r), -r["delivered_bytes"], get_hours(r, "byte_p50_s")))
    return {scenario: list(trials[scenario].values()) for scenario in SCENARIOS}


def count_link_bytes(result: Result) -> float:
    return float(result["station_link_bytes"] + result["relay_link_bytes"] + result["base_link_bytes"])


def compute_ratio(numerator: float, denominator: float) -> float:
    if numerator == denominator:
        return 1
    return numerator / denominator if denominator else math.inf


def format_hours(hours: float) -> str:
    return f"{3600 * hours:.0f} s" if hours < 0.9 else f"{hours:.1f}" if hours < 100 else f"{hours:.0f}"


def make_hours_measure(heading: str, run: str, key: str = "byte_p99_s") -> Measure:
    return Measure(heading, lambda trial: get_hours(trial[run], key), format_hours)


def make_ratio_measure(heading: str, reference: str, limit: float | None, key: str = "byte_p99_s") -> Measure:
    def compute_value(trial: Trial) -> float:
        if key == "urgent_p99_s" and trial["utility"]["urgent_files"] == 0:
            return math.nan
        return compute_ratio(get_hours(trial["utility"], key), get_hours(trial[reference], key))

    return Measure(heading, compute_value, limit=limit, is_bounded=True)


def make_run_measure(
    heading: str, compute_value: Callable[[Result], float], form: str, limit: float | None = None, run: str = "utility"
) -> Measure:
    return Measure(heading, lambda trial: compute_value(trial[run]), form.format, limit)


def compute_excess_ratio(trial: Trial) -> float:
    """Return NaN if the best baseline is within 2% of the bound, because the ratio is then noise."""
    bound_hours = get_hours(trial["bound"])
    if get_hours(trial["best"]) < 1.02 * bound_hours:
        return math.nan
    return compute_ratio(get_hours(trial["utility"]) - bound_hours, get_hours(trial["best"]) - bound_hours)


def compute_reset_ratio(trial: Trial) -> float:
    keys = ("byte_p50_s", "byte_p99_s", "p99_s")
    return max(compute_ratio(get_hours(trial["utility-reset"], key), get_hours(trial["utility"], key)) for key in keys)


def compute_load_share(trial: Trial) -> float:
    return compute_ratio(trial["utility-sustained"]["sustained_load"], trial["bound-sustained"]["sustained_load"])


def list_dropout_measures(key: str) -> list[Measure]:
    def get_value(result: Result) -> float:
        return get_hours(result["dropout"], key)

    runs = ("utility", "utility-oracle", "utility-repair-everything", "utility-never-repair")
    return [
        Measure("utility / oracle", lambda t: get_value(t["utility"]) / get_value(t["utility-oracle"]), limit=1.15),
        *(make_run_measure(run.removeprefix("utility-"), get_value, "{:.1f}", run=run) for run in runs),
    ]


def list_single_measures() -> dict[str, list[Measure]]:
    """Return the measures that apply to one scenario each."""

    def compute_duplicate_share(result: Result) -> float:
        return float(result["duplicate_files"] / result["offered_files"])

    def count_refusals(result: Result) -> float:
        return float(result["base_completing_refusals"] + result["relay_completing_refusals"])

    refusals = "completing offers refused for space"
    stale_share = make_run_measure("relay bytes that are already delivered", lambda r: r["stale_disk_share"], "{:.0%}")
    return {
        "govan": [
            Measure("sustained load at 72 h", lambda t: t["utility-sustained"]["sustained_load"], is_higher_better=True),
            Measure("the same / the bound's", compute_load_share, "{:.0%}".format, 0.85, is_higher_better=True),
            make_run_measure("link bytes per byte", lambda r: count_link_bytes(r) / r["delivered_bytes"], "{:.1f}", 6),
            make_run_measure("simulator CPU time", lambda r: r["cpu_s"], "{:.0f} s", 120),
            make_run_measure("simulator memory", lambda r: r["max_rss_kib"] / 2**20, "{:.1f} GiB", 4),
        ],
        "acklag": [
            make_run_measure(refusals, count_refusals, "{:,.0f}", 0),
            make_run_measure("largest ack of the station", lambda r: r["max_ack_bytes"], "{:,.0f} B", 8000),
            stale_share,
        ],
        "small-disk": [make_run_measure(refusals, count_refusals, "{:,.0f}"), stale_share],
        "funnel": [
            make_run_measure("peak pieces in flight", lambda r: r["peak_piece_count"] / 1e6, "{:.1f} million"),
            make_run_measure("files with duplicates", compute_duplicate_share, "{:.4%}", 0.01),
            make_run_measure("the same when index-blind", compute_duplicate_share, "{:.4%}", run="utility-blind"),
            make_run_measure("base bytes per byte", lambda r: r["base_link_bytes"] / r["delivered_bytes"], "{:.3f}", 1.02),
        ],
    }


def print_table(title: str, headings: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    lines = (f"| {' | '.join(row)} |" for row in (headings, ["---"] * len(headings), *rows))
    print(f"### {title}\n", *lines, "", sep="\n")


def print_measures(title: str, trials: TrialsByScenario, scenarios: Iterable[str], measures: Sequence[Measure]) -> None:
    rows = [[name, *(measure.format_cell(trials[name]) for measure in measures)] for name in scenarios]
    if any(limits := [measure.format_limit() for measure in measures]):
        rows.insert(0, ["*target*", *limits])
    print_table(title, ["scenario", *(measure.heading for measure in measures)], rows)


def print_targets(trials: TrialsByScenario) -> None:
    print_measures("Tail latency: byte_p99", trials, SCENARIOS, [
        *(make_hours_measure(run, run) for run in ("bound", "protocol-bound", "utility", "best")),
        make_ratio_measure("utility / best", "best", 1),
        Measure("excess ratio", compute_excess_ratio, limit=0.5, is_bounded=True),
        make_run_measure("undelivered files", lambda r: r["offered_files"] - r["delivered_files"], "{:,.0f}", 0),
    ])
    print_measures("Reference scenarios", trials, REFERENCE_PRESETS, [
        make_ratio_measure("byte_p99 / custody", "custody", 0.5),
        make_ratio_measure("/ spray", "spray", 0.5),
        make_ratio_measure("/ bound", "bound", 1.35),
        *(
            make_run_measure(heading, lambda r: count_link_bytes(r) / r["delivered_bytes"], "{:.1f}", run=run)
            for heading, run in (("link bytes per byte", "utility"), ("of best", "best"))
        ),
        make_run_measure("control / link bytes", lambda r: r["control_bytes"] / count_link_bytes(r), "{:.3%}", 0.01),
    ])
    print_measures("Other latencies", trials, SCENARIOS, [
        make_ratio_measure("byte_p50 / best", "best", 1, "byte_p50_s"),
        make_ratio_measure("p99 / best", "best", 1, "p99_s"),
        Measure("clock reset ratio", compute_reset_ratio, limit=1.1),
        make_ratio_measure("urgent_p99 / bound", "bound", 1.2, "urgent_p99_s"),
        make_ratio_measure("/ protocol-bound", "protocol-bound", None, "urgent_p99_s"),
        make_hours_measure("until protected or delivered, p50", "utility", "protected_p50_s"),
        make_hours_measure("p99", "utility", "protected_p99_s"),
    ])
    for files, key in (("files of the next 48 h", "offered_byte_p99_s"), ("files that they held", "held_byte_p99_s")):
        print_measures(f"10 relays destroyed: byte_p99 of the {files}", trials, ["dropout"], list_dropout_measures(key))
    print_table("Load, acks, duplicates and cost", ["scenario", "measure", "target", "result"], (
        [scenario, measure.heading, measure.format_limit(), measure.format_cell(trials[scenario])]
        for scenario, measures in list_single_measures().items()
        for measure in measures
    ))


def print_baselines(trials: TrialsByScenario) -> None:
    rows = []
    for scenario in (name for name in SCENARIOS if name not in HEADROOM_PRESETS):
        wins = Counter(trial["best"]["policy"].partition(":")[0] for trial in trials[scenario] if "best" in trial)
        cells = [make_hours_measure(name, run).format_cell(trials[scenario]) for name, run in RANKING_RUNS.items()]
        rows.append([scenario, *cells, ", ".join(f"{name} {count}" for name, count in wins.most_common())])
    print_table("Every baseline: byte_p99 in the search", ["scenario", *RANKING_RUNS, "best at full size, seeds"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result_directory", type=Path)
    trials = load_trials(parser.parse_args().result_directory)
    print_targets(trials)
    print_baselines(trials)


if __name__ == "__main__":
    main()
