"""Promise (docs/watch.md#sqlite-databases): a delivered database is one file with every commit, and remove_when deletes no commit.

Trigger: a logger commits only to the write-ahead log after its first version, and is killed. The base then asks for the file again.
CONTROL=1 lets the logger close the database.
"""

import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing

from growth_harness import *

IS_CONTROL = os.environ.get("CONTROL") == "1"
DESTINATION = "base/delivered/station/data/log.db"


def run_logger() -> None:
    source = f"""
import os, sqlite3
database = sqlite3.connect("data/log.db")
database.executescript("pragma journal_mode = wal; create table if not exists samples(data); insert into samples values (randomblob(9000))")
{"database.close()" if IS_CONTROL else "os._exit(0)"}
"""
    subprocess.run([sys.executable, "-c", source], check=True)


def count_delivered_rows() -> int:
    advance(10)
    meet(station, base)
    try:
        with closing(sqlite3.connect(shutil.copy(DESTINATION, "copy.db"))) as delivered:
            return int(delivered.execute("select count(*) from samples").fetchone()[0])
    except (OSError, sqlite3.DatabaseError):
        return 0


base = Node("base", "base", clock=True)
station = Node("station", "station", clock=True, config=format_watch("" if IS_CONTROL else 'remove_when = "delivered"'))
results = {}
for row_count in (1, 2):
    run_logger()
    results[f"row {row_count} arrives"] = wait_until(lambda: count_delivered_rows() == row_count, 20)
if all(results.values()):
    results["the station says why it keeps the source"] = IS_CONTROL or wait_until(
        lambda: count_delivered_rows() and any("-wal" in file["reason"] for file in station.files("--state", "failed")), 20)
    os.remove(DESTINATION)
    base.cli("request", "resend", [file["id"] for file in base.files() if file["sha256"]][-1])
    results["the resend arrives"] = wait_until(lambda: count_delivered_rows() == 2, 20)
    results["no sidecar arrives"] = base.out() == ["station/data/log.db"]
verdict(all(results.values()), str(results))
