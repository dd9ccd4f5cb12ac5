#!/usr/bin/env python3
"""An open SQLite database with journal_mode=MEMORY is accepted inside a transaction.

Promise (docs/watch.md#sqlite-databases): the copy of a database that a program has open for writing contains only whole
transactions, also with `send`.
Steps, without a fault: a transaction updates more pages than SQLite's default cache of 2 MB holds, and `send` runs before its commit.
Got: `send` succeeds, and the base delivers a finished database with a part of a transaction that is then rolled back.
CONTROL=1 uses journal_mode=DELETE, for which `send` refuses.
"""

import os
import sqlite3

from growth_harness import *

JOURNAL_MODE: str = "delete" if os.environ.get("CONTROL") == "1" else os.environ.get("JOURNAL_MODE", "memory")
DESTINATION = "base/delivered/station/log.db"
base, station = Node("base", "base"), Node("station", "station")
database = sqlite3.connect("log.db")
database.executescript(f"pragma journal_mode = {JOURNAL_MODE}; create table samples(gain, data);")
database.executemany("insert into samples values (2, ?)", [(os.urandom(1000),) for _ in range(3000)])
database.commit()
database.execute("update samples set gain = 3")
result = station.send("log.db", check=False)
database.rollback()
if result.returncode != 0:
    station.send("log.db")
require_condition(lambda: meet(station, base) and os.path.exists(DESTINATION), "delivery")
row_counts = dict(sqlite3.connect(DESTINATION).execute("select gain, count(*) from samples group by gain"))
verdict(row_counts == {2: 3000}, f"send inside the transaction exited {result.returncode}; delivered rows by gain: {row_counts}, expected {{2: 3000}}")
