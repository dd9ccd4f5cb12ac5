#!/usr/bin/env python3
"""An empty log replaces the delivered one although the next version of its database is refused.

Promise (B4; docs/watch.md#sqlite-databases): no corrupt file is exposed, and only an obsolete log is emptied.
Trigger: a database and its log are delivered. The logger writes more and closes it, and the station has no room for it.
CONTROL=1 gives the station enough quota.
"""

import os
import shutil
import sqlite3
import tempfile
from contextlib import closing

from growth_harness import *

IS_CONTROL: bool = os.environ.get("CONTROL") == "1"
OUTPUT_DIRECTORY = "base/delivered/station/data"


def insert_rows(row_count: int) -> None:
    database.executemany("insert into samples values (?)", [(os.urandom(1000),) for _ in range(row_count)])
    database.commit()


def count_delivered_rows() -> int | str:
    """Queries a copy of OUTPUT_DIRECTORY, and returns the row count or SQLite's error."""
    copy_directory = shutil.copytree(OUTPUT_DIRECTORY, tempfile.mkdtemp(dir="."), dirs_exist_ok=True)
    try:
        with closing(sqlite3.connect(copy_directory + "/log.db")) as delivered:
            return delivered.execute("select count(*) from samples").fetchone()[0]
    except sqlite3.DatabaseError as error:
        return str(error)


base = Node("base", "base", clock=True)
station = Node("station", "station", clock=True, config=format_watch(), quota=(100 if IS_CONTROL else 2) * MB)
database = sqlite3.connect("data/log.db")
database.executescript("pragma journal_mode = wal; create table samples(data);")
insert_rows(100)
require_condition(lambda: advance(10) or meet(station, base) and os.path.isdir(OUTPUT_DIRECTORY) and count_delivered_rows() == 100, "first delivery")
insert_rows(3000)
database.close()
expected = ("data/log.db", os.path.getsize("data/log.db"), "accepted" if IS_CONTROL else "refused")
require_condition(lambda: advance(10) or expected in [(file["path"], file["size_bytes"], file["state"]) for file in station.files()], "attempt")
for _ in range(3):
    advance(10)
    meet(station, base)
row_count = count_delivered_rows()
sizes = {path: os.path.getsize("base/" + path) for path in base.out("base") if "log.db" in path}
verdict(row_count in (100, 3100), f"rows: {row_count!r}, expected 100 or 3100; sizes: {sizes}")
