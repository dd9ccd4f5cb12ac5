#!/usr/bin/env python3
"""Compares history stores: compare.py fill|start|faults DIRECTORY COUNT.

COUNT is the number of entries to fill, or of trials of each fault. Build ./history first. faults mounts a
tmpfs, so run it under `unshare --mount`.
"""

import collections
import concurrent.futures
import pathlib
import random
import shutil
import subprocess
import sys
import time

STORES = ["log", "pebble", "bbolt", "sqlite"]
FAULT_ENTRY_COUNT = 25_000
mode, root, count = sys.argv[1], pathlib.Path(sys.argv[2]), int(sys.argv[3])


def run_step(step, store, directory, entry_count, timeout=30):
    directory.mkdir(parents=True, exist_ok=True)
    try:
        result = subprocess.run(["./history", step, store, directory, str(entry_count)], capture_output=True, text=True, errors="replace", timeout=timeout)
    except subprocess.TimeoutExpired:
        return "hangs 0"
    return " ".join(result.stdout.split()) if result.returncode == 0 else "exits 0"


def fill_store(store):
    output = run_step("fill", store, root / store, count, None)
    (root / f"{store}.count").write_text(output.split()[0])
    return f"{output}, {sum(path.stat().st_size for path in (root / store).iterdir()) // 10**6} MB"


def start_store(store):
    return run_step("start", store, root / store, (root / f"{store}.count").read_text(), None)


def damage_store(store, fault, seed):
    generator, directory = random.Random(seed), root / f"{store}-{fault}-{seed}"
    shutil.copytree(root / store, directory)
    paths = sorted(directory.iterdir())
    path = generator.choices(paths, [path.stat().st_size for path in paths])[0]
    content = bytearray(path.read_bytes())
    offset = generator.randrange(len(content))
    if fault == "bit":
        content[offset] ^= 1 << generator.randrange(8)
    else:
        offset -= offset % 4096
        content[offset : offset + 4096] = bytes(min(4096, len(content) - offset))
    path.write_bytes(content)
    output = run_step("check", store, directory, FAULT_ENTRY_COUNT)
    shutil.rmtree(directory)
    return output


def kill_store(store, _, seed):
    directory = root / f"{store}-kill-{seed}"
    shutil.copytree(root / store, directory)
    with subprocess.Popen(["./history", "append", store, directory, str(FAULT_ENTRY_COUNT)], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        first_line = process.stdout.readline()
        time.sleep(random.Random(seed).uniform(0, 0.3))
        process.kill()
        confirmed_count = int((first_line + process.stdout.read()).split()[-1])
    output = run_step("check", store, directory, confirmed_count)
    shutil.rmtree(directory)
    return output


def fill_disk(store):
    disk = root / f"{store}-disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "tmpfs", disk], check=True)
    shutil.copytree(root / store, disk / "store")
    running = run_step("full", store, disk / "store", FAULT_ENTRY_COUNT)
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/ballast", "bs=4096"], capture_output=True, check=False)
    return f"full disk: {running}; start on it: {run_step('check', store, disk / 'store', FAULT_ENTRY_COUNT)}"


def inject_faults(store):
    run_step("fill", store, root / store, FAULT_ENTRY_COUNT)
    lines = []
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        for fault, inject in {"kill": kill_store, "bit": damage_store, "page": damage_store}.items():
            outcomes = collections.defaultdict(list)
            for output in pool.map(inject, [store] * count, [fault] * count, range(count)):
                outcomes[output.split()[0]].append(int(output.split()[1]))
            lines.append(f"{fault}: " + ", ".join(f"{len(counts)} {name} (max {max(counts)})" for name, counts in sorted(outcomes.items())))
    return "; ".join(lines + [fill_disk(store)]).replace(" (max 0)", "")


with concurrent.futures.ThreadPoolExecutor(1 if mode == "start" else len(STORES)) as stores:
    for name, line in zip(STORES, stores.map({"fill": fill_store, "start": start_store, "faults": inject_faults}[mode], STORES)):
        print(f"{name}: {line}")
