#!/usr/bin/env python3
"""A write-ahead log that SQLite has deleted at the station stays beside the finished database at the base, and corrupts it.

Promise (B4, K8; docs/watch.md#sqlite-databases): no corrupt file is exposed, and a database has only whole transactions.
Steps, without a fault: a logger writes a watched database in WAL mode, pauses for settle_time, writes more rows and closes it.
Got: the output tree has the final log.db and the earlier log.db-wal. The first program that opens log.db replays that log over it.
CONTROL=1 adds the sidecar files to `ignore`.
"""

import os
import sqlite3
from contextlib import closing

from growth_harness import *

IS_CONTROL: bool = os.environ.get("CONTROL") == "1"
DESTINATION = "base/delivered/station/data/log.db"
base = Node("base", "base", clock=True)
station = Node("station", "station", clock=True, config=format_watch('ignore = ["*-wal", "*-shm"]' if IS_CONTROL else ""))
database = sqlite3.connect("data/log.db")
database.executescript("pragma journal_mode = wal; create table samples(data);")


def insert_rows(row_count: int) -> None:
    database.executemany("insert into samples values (?)", [(os.urandom(100),) for _ in range(row_count)])
    database.commit()


def count_delivered_rows() -> int | str:
    try:
        with closing(sqlite3.connect(DESTINATION)) as delivered:
            return delivered.execute("select count(*) from samples").fetchone()[0]
    except sqlite3.DatabaseError as error:
        return str(error)


insert_rows(100)
require_condition(lambda: advance(10) or station.files("--state", "accepted") and not station.files("--state", "changing"), "first acceptance")
meet(station, base)
insert_rows(900)
database.close()
wait_for_acceptance(station, ["data/log.db"])
require_condition(lambda: meet(station, base) and read_file(DESTINATION) == read_file("data/log.db"), "delivery of the finished database")
output_paths, row_count = base.out(), count_delivered_rows()
is_intact = read_file(DESTINATION) == read_file("data/log.db")
verdict(row_count == 1000 and is_intact, f"rows: {row_count!r}, expected 1000; log.db intact after the query: {is_intact}; output: {output_paths}")
