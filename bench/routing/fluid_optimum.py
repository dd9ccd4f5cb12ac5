#!/usr/bin/env python3
"""Estimate the least byte_p99 of a scenario for a router that knows every future contact. Needs SciPy.

    fluid_optimum.py SCENARIO [--batch-hours 4] [--slot-hours 0.5] [--tail-hours HOURS]

"protocol-bound" lets any byte meet any deadline. This linear program has a commodity for each batch of offers, which must
meet its own. It rounds times to the middle of batches and slots, so its result is an estimate and no bound. It reads only
the contacts and the files, and divides files at any byte. With --tail-hours it estimates the least byte_p50 of a router
whose byte_p99 is within that time.
"""

from __future__ import annotations

import argparse
import bisect
import csv
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path

from scipy.optimize import linprog
from scipy.sparse import csr_matrix

SECONDS_PER_HOUR = 3600
LATE_SHARE = 0.01
TOLERANCE = 0.02
INFEASIBLE_STATUS = 2
# The slices of a link to the base are joined, because they are most of the program.
BASE_SLOT_COUNT = 4

Link = tuple[int, str, str]  # a slot and two nodes


def read_rows(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text(encoding="utf-8-sig").splitlines()))


class Program:
    """Maximize the delivered gigabytes. The first rows limit the links, and each later one balances a node in a slot."""

    def __init__(self, capacities: list[float]) -> None:
        self.limits = list(capacities)
        self.costs: list[float] = []
        self.entries: list[tuple[float, int, int]] = []
        self.latest_vertices: dict[str, tuple[int, int]] = {}
        self.early_row = len(self.limits)  # Minus the least gigabytes of the early deliveries.
        self.limits.append(0)

    def add_flow(self, source: int, destination: int | None, link: int | None, is_early: bool = False) -> None:
        """Add a variable. Without a destination it is a delivery."""
        terms = ((1.0, source), (-1.0, destination), (1.0, link), (-1.0, self.early_row if is_early else None))
        self.entries += [(factor, row, len(self.costs)) for factor, row in terms if row is not None]
        self.costs.append(-1 if destination is None else 0)

    def ensure_vertex(self, node: str, slot: int) -> int:
        latest_slot, previous = self.latest_vertices.get(node, (None, None))
        if latest_slot != slot:
            self.latest_vertices[node] = slot, len(self.limits)
            self.limits.append(0)
            if previous is not None:
                self.add_flow(previous, len(self.limits) - 1, None)
        return self.latest_vertices[node][1]

    def compute_maximum(self) -> float:
        factors, rows, columns = zip(*self.entries)
        matrix = csr_matrix((factors, (rows, columns)), shape=(len(self.limits), len(self.costs)))
        result = linprog(self.costs, A_ub=matrix, b_ub=self.limits, method="highs-ipm")
        if result.status not in (0, INFEASIBLE_STATUS):
            raise SystemExit(f"the linear program failed: {result.message}")
        return 0 if result.status == INFEASIBLE_STATUS else -float(result.fun)


class Scenario:
    def __init__(self, directory: Path, batch_seconds: float, slot_seconds: float) -> None:
        self.batch_seconds, self.slot_seconds = batch_seconds, slot_seconds
        self.roles = {row["name"]: row["role"] for row in read_rows(directory / "nodes.csv")}
        self.capacities: dict[Link, float] = defaultdict(float)
        for row in read_rows(directory / "contacts.csv"):
            start, end, ends = float(row["start_s"]), float(row["end_s"]), (row["node_a"], row["node_b"])
            is_uplink = end - start > BASE_SLOT_COUNT * slot_seconds and "base" in map(self.roles.get, ends)
            for slot in range(int(start // slot_seconds), int(end // slot_seconds) + 1):
                seconds = min(end, (slot + 1) * slot_seconds) - max(start, slot * slot_seconds)
                rounded_slot = slot - slot % BASE_SLOT_COUNT + BASE_SLOT_COUNT // 2 if is_uplink else slot
                self.capacities[(rounded_slot, *ends)] += seconds * float(row["mbit_s"]) / 8e3
        self.links = sorted(self.capacities)
        self.batches: dict[int, Counter[tuple[int, str]]] = defaultdict(Counter)
        for row in read_rows(directory / "files.csv"):
            seconds = float(row["time_s"])
            self.batches[int(seconds // batch_seconds)][int(seconds // slot_seconds), row["station"]] += int(row["size_bytes"])

    def add_batch(self, program: Program, batch: int, deadline_seconds: float, median_seconds: float) -> None:
        program.latest_vertices.clear()
        offers = sorted(self.batches[batch], reverse=True)
        first_slot = int(batch * self.batch_seconds // self.slot_seconds)
        end_slot, early_end_slot = (
            int(((batch + 0.5) * self.batch_seconds + seconds) // self.slot_seconds) + 1 for seconds in (deadline_seconds, median_seconds)
        )
        for index in range(bisect.bisect_left(self.links, (first_slot,)), bisect.bisect_left(self.links, (end_slot,))):
            slot, *ends = self.links[index]
            while offers and offers[-1][0] <= slot:
                vertex = program.ensure_vertex(offers[-1][1], slot)
                program.limits[vertex] += self.batches[batch][offers.pop()] / 1e9
            for sender, receiver in (ends, ends[::-1]):
                if sender in program.latest_vertices and self.roles[receiver] != "station":
                    destination = None if self.roles[receiver] == "base" else program.ensure_vertex(receiver, slot)
                    program.add_flow(program.ensure_vertex(sender, slot), destination, index, destination is None and slot < early_end_slot)

    def meets_deadline(self, deadline_seconds: float, median_seconds: float = 0) -> bool:
        """Report whether 99% of the bytes can meet deadline_seconds, and half of them median_seconds unless that is 0."""
        program = Program([self.capacities[link] for link in self.links])
        for batch in self.batches:
            self.add_batch(program, batch, deadline_seconds, median_seconds)
        offered_bytes = sum(offers.total() for offers in self.batches.values())
        program.limits[program.early_row] = -offered_bytes / 2e9 if median_seconds else 0
        return program.compute_maximum() * 1e9 >= (1 - LATE_SHARE) * offered_bytes


def search_deadline(is_met: Callable[[float], bool], low: float, max_seconds: float) -> float:
    while not is_met(high := 1.3 * low):
        if (low := high) > max_seconds:
            raise SystemExit(f"the contacts cannot deliver {1 - LATE_SHARE:.0%} of the bytes within {max_seconds / SECONDS_PER_HOUR:.1f} h")
    while high > (1 + 2 * TOLERANCE) * low:
        middle = (low + high) / 2
        low, high = (low, middle) if is_met(middle) else (middle, high)
    return (low + high) / 2


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--batch-hours", type=float, default=4)
    parser.add_argument("--slot-hours", type=float, default=0.5)
    parser.add_argument("--min-hours", type=float, default=4, help="the start of the search, such as the bound")
    parser.add_argument("--tail-hours", type=float, default=0, help="search for the median, with this limit of byte_p99")
    arguments = parser.parse_args()

    scenario = Scenario(arguments.scenario, arguments.batch_hours * SECONDS_PER_HOUR, arguments.slot_hours * SECONDS_PER_HOUR)
    low, tail_seconds = arguments.min_hours * SECONDS_PER_HOUR, arguments.tail_hours * SECONDS_PER_HOUR
    if tail_seconds:
        seconds = search_deadline(lambda median_seconds: scenario.meets_deadline(tail_seconds, median_seconds), low, tail_seconds)
    else:
        seconds = search_deadline(scenario.meets_deadline, low, scenario.links[-1][0] * scenario.slot_seconds)
    print(f"{arguments.scenario.name}: {seconds / SECONDS_PER_HOUR:.1f} h")


if __name__ == "__main__":
    main()
