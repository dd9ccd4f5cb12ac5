"""Promise (docs/watch.md#sqlite-databases): no sidecar undoes a delivered database, not even one that release 0.4.0 has delivered.

Trigger: a station of 0.4.0 delivers three open databases with their logs, and is upgraded. One is then checkpointed and stays open, one
is only sent with `send`, and one outgrows the quota. CONTROL=1 delivers no log.
"""

import os
import shutil
import sqlite3
import tempfile
from contextlib import closing

from growth_harness import *

import link_harness

OUTPUT_DIRECTORY = "base/delivered/station"
ROW_COUNTS = {"data/open.db": 1100, "sent/closed.db": 1100, "data/refused.db": 100}
IS_CONTROL = os.environ.get("CONTROL") == "1"


def insert_rows(path: str, row_count: int) -> None:
    databases[path].executemany("insert into samples values (?)", [(os.urandom(1000),) for _ in range(row_count)])
    databases[path].commit()


def count_delivered_rows() -> dict[str, int | str]:
    """Makes a contact, and queries a copy of the output tree."""
    advance(10)
    meet(station, base)
    os.makedirs(OUTPUT_DIRECTORY, exist_ok=True)
    copy_directory = shutil.copytree(OUTPUT_DIRECTORY, tempfile.mkdtemp(dir="."), dirs_exist_ok=True)
    row_counts: dict[str, int | str] = {}
    for path in databases:
        try:
            with closing(sqlite3.connect(f"{copy_directory}/{path}")) as delivered:
                row_counts[path] = delivered.execute("select count(*) from samples").fetchone()[0]
        except sqlite3.DatabaseError as error:
            row_counts[path] = str(error)
    shutil.rmtree(copy_directory)
    return row_counts


base = Node("base", "base", clock=True)
current_binary, link_harness.BIN = link_harness.BIN, os.environ["COURIER_0_4_0"]
station = Node("station", "station", clock=True, config=format_watch(), quota=5 * MB)
os.mkdir("sent")
databases = {path: sqlite3.connect(path) for path in ROW_COUNTS}
for path, database in databases.items():
    database.executescript("pragma journal_mode = wal; create table samples(data);")
    insert_rows(path, 100)
    if IS_CONTROL:
        database.execute("pragma wal_checkpoint(truncate)").fetchall()
station.send("sent")
require_condition(lambda: set(count_delivered_rows().values()) == {100}, "the delivery by 0.4.0")
station.stop()

for path, row_count in {"data/open.db": 900, "sent/closed.db": 1000, "data/refused.db": 6000}.items():
    insert_rows(path, row_count)
    databases[path].execute("pragma wal_checkpoint").fetchall()
insert_rows("data/open.db", 100)
databases["sent/closed.db"].close()
databases["data/refused.db"].close()
link_harness.BIN = current_binary
station.start()
station.send("sent")
require_condition(lambda: advance(10) or station.files("--state", "refused"), "the refusal")
wait_until(lambda: count_delivered_rows() == ROW_COUNTS, 20)
row_counts = count_delivered_rows()
verdict(row_counts == ROW_COUNTS, f"rows: {row_counts}, expected {ROW_COUNTS}")
