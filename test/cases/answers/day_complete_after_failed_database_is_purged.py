#!/usr/bin/env python3
"""A day is `complete` after a database that the station listed as `failed` was deleted without any accepted version.

Promise (K37; docs/base.md#find-a-file): a day is `complete` only if nothing is missing, even if a refused file is gone since.
Steps, without a fault: a query makes the checkpoint of a watched SQLite database partial. It is listed as `failed`, and then purged.
Got: the day changes from `incomplete` to `complete` with no byte of the database delivered.
Cause: trackedFile.isRefused excludes tornCount > 0, which ErrPartialCheckpoint sets since d27bcb7.
CONTROL=1 keeps the database.
"""

import os
import sqlite3

from answers_harness import *

station = Node("station", "station", clock=True, config=format_watch("data", 'settle_time = "1s"', 'ignore = ["*-wal", "*-shm"]'))
base = Node("base", "base", clock=True)
date = advance_to_next_noon()
station.send(write_file("empty", 0))
database, reader = sqlite3.connect("data/log.db"), sqlite3.connect("data/log.db")
database.executescript("""pragma journal_mode = wal; create table samples(data); create table events(data); pragma wal_checkpoint(truncate);
    begin; insert into samples values (1); insert into events values (1); commit;""")
reader.executescript("begin; select count(*) from samples;")
database.executescript("insert into samples values (2); pragma wal_checkpoint(passive);")
os.utime("data/log.db", (get_time(), get_time()))
require_condition(lambda: advance_clocks(5) or {file["state"] for file in station.files("data/log.db")} - {"changing"}, "acceptance or failure")
advance_to_next_noon()
if not IS_CONTROL:
    os.remove("data/log.db")
    require_condition(lambda: not station.files("--state", "failed"), "scan")
is_complete = wait_until(lambda: meet(station, base) and list_days(base)[date]["state"] == "complete", 8)
verdict(not is_complete or "station/data/log.db" in base.out(), f"{describe_day(list_days(base)[date])}; {base.out()}; warnings: {station.warnings()}")
