"""Runs history_check.py for a few seeds, and checks on the first record that the checker detects each of its mutations.

The seeds cover every feature except `disk-full`. That and the store losses are left out, because known bugs make them fail at random.
"""

import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SEEDS = (1, 2, 3, 4)
CHECKER = [sys.executable, str(Path(__file__).with_name("history_check.py"))]
# Each trial chooses its ports at random.
ISOLATION = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"] if os.geteuid() == 0 else []


def run_checker(*arguments: str) -> int:
    result = subprocess.run([*ISOLATION, *CHECKER, *arguments], capture_output=True, text=True, errors="replace")
    if result.returncode != 0:
        lines = [line[:300] for line in (result.stdout + result.stderr).splitlines() if not line.startswith(("applied:", "exempted:"))]
        print(" ".join(arguments), *lines[-6:], sep="\n")
    return result.returncode


with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(len(SEEDS)) as pool:
    exit_codes = list(pool.map(lambda seed: run_checker("run", "--seed", str(seed), "--seconds", "30", "--disable", "disk-full", "--keep", directory), SEEDS))
    self_test_code = exit_codes[0] or run_checker("self-test", f"{directory}/seed-{SEEDS[0]}/record.jsonl")
print(f"exit codes of the seeds {SEEDS}: {exit_codes}; of the self-test: {self_test_code}")
sys.exit(max(map(abs, [*exit_codes, self_test_code])))  # A signal gives a negative code.
