"""Promise (docs/watch.md#sqlite-databases): a copy of a database has every transaction up to some commit, and no other.

Trigger: `send` runs while a writer switches two distant rows between two values, so that a page changes and changes back
between the station's two reads of it. CONTROL=1 lets the writer close the database first.
"""

import os
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from node_harness import Node, report_verdict

IS_CONTROL = os.environ.get("CONTROL") == "1"
SEND_COUNT, ROW_COUNT = 16, 4000
WRITER_SOURCE = f"""
import random, select, sqlite3, sys
database = sqlite3.connect(sys.argv[1], timeout=0, isolation_level=None)
database.executescript(sys.argv[2] + "; pragma synchronous = off; create table valves(is_open, padding); begin")
database.executemany("insert into valves values (2, zeroblob(2000))", [()] * {ROW_COUNT})
database.execute("commit")
print(flush=True)
while not select.select([sys.stdin], [], [], random.expovariate(200))[0]:
    database.execute("update valves set is_open = 5 - is_open where rowid in (1, {ROW_COUNT // 2})")
database.close()
"""
MODES = {
    "delete": "pragma journal_mode = delete",
    "memory": "pragma journal_mode = memory",
    "exclusive": "pragma locking_mode = exclusive",
    "wal": "pragma journal_mode = wal; pragma wal_autocheckpoint = 1; pragma journal_size_limit = 0",
}


def send_during_writes(mode: str) -> list[str]:
    """Returns the errors. Each copy gets a path of its own, through a link to the database's directory."""
    os.mkdir(mode)
    writer = subprocess.Popen([sys.executable, "-c", WRITER_SOURCE, f"{mode}/plant.db", MODES[mode]], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout
    writer.stdout.readline()
    if IS_CONTROL:
        writer.communicate()
    accepted_count = 0
    for attempt in range(SEND_COUNT):
        os.symlink(mode, f"{mode}-{attempt}")
        accepted_count += bool(station.run_command("send", "--root", ".", f"{mode}-{attempt}/plant.db", check=False).strip())
    if not IS_CONTROL:
        writer.communicate()
    print(f"{mode}: {accepted_count} of {SEND_COUNT} attempts were accepted")
    errors = [] if writer.returncode == 0 else [f"{mode}: a commit failed"]
    return errors + ([] if accepted_count else [f"{mode}: no copy was accepted"])


def is_torn(path: Path) -> bool:
    with closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as database:
        return bool(database.execute(f"select count(distinct is_open) != 1 from valves where rowid in (1, {ROW_COUNT // 2})").fetchone()[0])


base = Node("base", "base").start_daemon()
station = Node("station", "station").start_daemon(base)
with ThreadPoolExecutor(2) as pool:
    errors = [error for mode_errors in pool.map(send_during_writes, MODES) for error in mode_errors]
station.wait_for_acks()
delivered_paths = sorted((base.directory / "delivered/station").glob("*/*"))
errors += [f"{path.parent.name} is torn" for path in delivered_paths if is_torn(path)]
report_verdict(not errors, f"{len(errors)} errors in {len(delivered_paths)} copies: {errors[:12]}")
