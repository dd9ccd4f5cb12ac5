#!/usr/bin/env python3
"""An open SQLite database with auto_vacuum must arrive intact after a partial checkpoint. Uses the harness of test/cases/answers.

Promise (docs/watch.md#sqlite-databases): the copy of a database that a program has open for writing has only whole transactions.
Steps: in WAL mode, a logger inserts rows, a query starts, the logger deletes old rows, and a passive checkpoint runs. Then `send`.
Got: `send` refuses the database as still changing for as long as its last checkpoint is partial.
A copy that takes the skipped pages from the log must include those beyond the size of the database at the newest commit. A
checkpoint skips them too, although they have no later frame.
CONTROL=1: no query is open, so the checkpoint is complete.
"""

import sqlite3

from answers_harness import *

base, station = Node("base", "base"), Node("volcano", "station")
database = sqlite3.connect("log.db")
database.executescript("pragma auto_vacuum = full; pragma journal_mode = wal; create table samples(data);")


def insert_rows(row_count: int) -> None:
    database.executemany("insert into samples values (?)", [(os.urandom(500),) for _ in range(row_count)])
    database.commit()


def check_integrity(path: str) -> str:
    try:
        copy = sqlite3.connect(shutil.copy(path, "copy.db"))
        return f"{copy.execute('pragma integrity_check').fetchone()[0][:80]}, {copy.execute('select count(*) from samples').fetchone()[0]} rows"
    except sqlite3.DatabaseError as error:
        return str(error)


insert_rows(1000)
database.execute("pragma wal_checkpoint(truncate)").fetchall()
insert_rows(100)
reader = sqlite3.connect("log.db")
if not IS_CONTROL:
    reader.executescript("begin; select count(*) from samples;")
database.executescript("delete from samples where rowid <= 100; pragma wal_checkpoint(passive);")
try:
    station.send("log.db")
except RuntimeError as error:
    if "the last SQLite checkpoint" not in str(error):
        raise
    verdict(False, f"the database is refused: {error}")
require_condition(lambda: meet(station, base) and base.out(), "the delivery")
result: str = check_integrity("base/delivered/volcano/log.db")
verdict(result.startswith("ok"), f"integrity_check of the delivered database: {result!r}")
