#!/usr/bin/env python3
"""Shows that the tests can fail: removes one safeguard at a time, and requires a test to notice.

The source tree is not changed; the Go compiler reads each mutation from an overlay.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Test:
    package: str
    name: str


@dataclass(frozen=True)
class Mutation:
    """Replaces `original`, which must occur once in `package`. Each of `tests` must then fail."""

    package: str
    original: str
    replacement: str
    tests: tuple[Test, ...]


PROMISE_CHECK = Test("test/promises", "TestPromisesHoldUnderFaults")

MUTATIONS = {
    "acceptance-fsync": Mutation(
        "internal/station/spool", "err = w.file.Sync()", "err = nil",
        (Test("internal/station/store", "TestFaultsDuringAcceptanceAndAcks"),)),
    "piece-fsync": Mutation(
        "internal/relay/pack", "pack.file.Sync()", "func() error { _ = pack; return nil }()",
        (Test("internal/relay/store", "TestFaultsLoseNoConfirmedPiece"),)),
    "delivery-fsync": Mutation(
        "internal/base/store", "return file.Sync()", "_ = file; return nil",
        (Test("internal/base/store", "TestFaultAtEveryOperationDeliversExactlyOnce"),)),
    "hash-check": Mutation(
        "internal/base/store", "case !check.Matches():", "case false:",
        (Test("internal/base/store", "TestHashMismatchDecodesOtherSubsets"),)),
    "arrival-hash-check": Mutation(
        "internal/base/store", " && hash.Matches()", "",
        (Test("internal/base/store", "TestWrongFileThatArrivesInOrderIsNotDelivered"),)),
    "checkpoint-check": Mutation(
        "internal/format/manifest", "range c.segments[:last]", "range c.segments[:0]",
        (Test("internal/format/manifest", "TestHashCheckAcceptsExactlyTheContentWithTheSHA256"),)),
    "duplicate-check": Mutation(
        "internal/base/store", "if !d.file.secret.Again {", "if false {",
        (Test("internal/base/store", "TestMovedFileIsDeliveredAgainOnlyOnRequest"), PROMISE_CHECK)),
    "epoch-change": Mutation(
        "internal/station/store", "fleet.GenerateEpoch()", "fleet.Epoch(1)",
        (Test("internal/station/store", "TestOldAckCoversNoFileOfARestoredStation"), PROMISE_CHECK)),
    "early-ack": Mutation(
        "internal/node", "files := custody.NewIDSet(ids...)",
        "next := ids[0]; next.Sequence++; files := custody.NewIDSet(next).Union(custody.NewIDSet(ids...))",
        (PROMISE_CHECK,)),
}


def write_overlay(mutation: Mutation, directory: Path) -> Path:
    """Writes the mutated file and an overlay for `go build -overlay` to directory, and returns the overlay."""
    sources = [path for path in (ROOT / mutation.package).glob("*.go") if not path.name.endswith("_test.go")]
    matches = [path for path in sources for _ in range(path.read_text().count(mutation.original))]
    if len(matches) != 1:
        raise SystemExit(f"{mutation.original!r} occurs {len(matches)} times in {mutation.package}, expected once")
    mutated_path, overlay_path = directory / matches[0].name, directory / "overlay.json"
    mutated_path.write_text(matches[0].read_text().replace(mutation.original, mutation.replacement))
    overlay_path.write_text(json.dumps({"Replace": {str(matches[0]): str(mutated_path)}}))
    return overlay_path


def run_test(test: Test, mutation: Mutation | None = None) -> str | None:
    """Returns the first message of a test that fails, or None if it passes. A build error ends the script."""
    with tempfile.TemporaryDirectory() as directory:
        environment = dict(os.environ, TMPDIR=directory)  # A failed trial keeps its files there.
        if mutation:
            # GOFLAGS also reaches the "go build" that process-level tests run.
            environment["GOFLAGS"] = f"{environment.get('GOFLAGS', '')} -overlay={write_overlay(mutation, Path(directory))}"
        result = subprocess.run(
            ["go", "test", "-vet=off", "-count=1", "-timeout=0", "-run", f"^{test.name}$", f"./{test.package}"],
            cwd=ROOT, env=environment, capture_output=True, text=True, errors="replace", check=False)
    if result.returncode == 0:
        return None
    failure = re.search(r"--- FAIL: .*\n\s+\w+\.go:\d+: (?!totals of)(.*)", result.stdout)
    if not failure:
        raise SystemExit(f"{test.name} did not run to a verdict:\n{result.stdout}{result.stderr}")
    return failure[1]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", action="append", choices=list(MUTATIONS), help="run this mutation (repeatable)")
    parser.add_argument("--jobs", type=int, default=1, help="tests to run at once")
    arguments = parser.parse_args()
    cases = [(name, test) for name in arguments.only or MUTATIONS for test in MUTATIONS[name].tests]
    tests = list({test for _, test in cases})
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for test, failure in zip(tests, executor.map(run_test, tests)):
            if failure is not None:
                raise SystemExit(f"{test.name} fails without a mutation: {failure}")
        failures = list(executor.map(lambda case: run_test(case[1], MUTATIONS[case[0]]), cases))
    for (name, test), failure in zip(cases, failures):
        print(f"{name}: {test.name}", "STILL PASSES" if failure is None else f"fails: {failure[:200]}")
    return int(None in failures)


if __name__ == "__main__":
    sys.exit(main())
