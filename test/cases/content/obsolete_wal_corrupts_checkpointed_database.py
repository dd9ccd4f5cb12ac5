#!/usr/bin/env python3
"""The base keeps an obsolete log beside a newer database while the logger keeps writing.

Promise (B4; docs/watch.md#sqlite-databases): SQLite does not apply an obsolete log at the base.
Trigger, without a fault: after a checkpoint the database settles and is sent, while its restarted log keeps changing.
CONTROL=1 lets the log settle too.
"""

import os
import shutil
import sqlite3
import tempfile
import time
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
station = Node("station", "station", clock=True, config=format_watch())
database = sqlite3.connect("data/log.db")
database.executescript("pragma journal_mode = wal; create table samples(data);")
insert_rows(100)
require_condition(lambda: advance(10) or meet(station, base) and os.path.isdir(OUTPUT_DIRECTORY) and count_delivered_rows() == 100, "first delivery")
insert_rows(900)
database.execute("pragma wal_checkpoint").fetchall()
insert_rows(1)


def check_database_accepted() -> bool:
    insert_rows(1)
    time.sleep(SETTLE_SECONDS / 2)  # two scans
    advance(SETTLE_SECONDS / 2)
    return any(file["path"] == "data/log.db" for file in station.files("--state", "accepted"))


require_condition(check_database_accepted, "acceptance of the database")
if IS_CONTROL:
    require_condition(lambda: advance(10) or not station.files("--state", "changing"), "acceptance of the log")
checkpointed_bytes = os.path.getsize("data/log.db")
require_condition(lambda: meet(station, base) and os.path.getsize(OUTPUT_DIRECTORY + "/log.db") >= checkpointed_bytes, "second delivery")
meet(station, base)
row_count = count_delivered_rows()
verdict(isinstance(row_count, int) and row_count >= 1000, f"rows: {row_count!r}, expected at least 1000")
