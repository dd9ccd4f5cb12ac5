#!/usr/bin/env python3
"""A logger inserts rows into a watched, indexed SQLite database in WAL mode, with passive checkpoints, while a query is open.
Uses the harness of test/cases/answers.

Expected (K8, docs/watch.md): an accepted version of a database has no part of a transaction.
Got: a checkpoint that a reader limits skips the pages that have later frames. Its counters are equal, so the torn file is delivered.
CONTROL=1: no query is open.
"""

import sqlite3

from answers_harness import *

base = Node("base", "base", clock=True)
station = Node("volcano", "station", clock=True, start=False, config=format_watch("data", 'settle_time = "5s"', 'max_delay = "8s"'))
database = sqlite3.connect("data/log.db")
database.executescript("pragma journal_mode = wal; pragma synchronous = off; create table samples(data); create index by_data on samples(data);")


def insert_rows(row_count: int) -> None:
    database.executemany("insert into samples values (?)", [(os.urandom(100),) for _ in range(row_count)])
    database.commit()


def run_cycle() -> bool:
    insert_rows(8)
    reader = sqlite3.connect("data/log.db")
    if not IS_CONTROL:
        reader.executescript("begin; select count(*) from samples;")
    insert_rows(8)
    database.execute("pragma wal_checkpoint(passive)").fetchall()
    reader.close()
    advance_clocks(0.5)
    meet(station, base)
    return os.path.exists("base/delivered/volcano/data/log.db")


def check_integrity(suffixes: list[str]) -> str:
    directory = tempfile.mkdtemp(dir=".")
    for suffix in suffixes:
        if os.path.exists(path := "base/delivered/volcano/data/log.db" + suffix):
            shutil.copy(path, directory)
    try:
        return sqlite3.connect(directory + "/log.db").execute("pragma integrity_check").fetchone()[0][:60]
    except sqlite3.DatabaseError as error:
        return str(error)


insert_rows(2000)
database.execute("pragma wal_checkpoint(truncate)").fetchall()
station.start()
require_condition(run_cycle, "no version is delivered", 120)
meet(station, base)
alone, with_log = check_integrity([""]), check_integrity(["", "-wal"])
verdict(alone == "ok", f"integrity_check: {alone!r}; with the delivered log: {with_log!r}; {base.out()}")
