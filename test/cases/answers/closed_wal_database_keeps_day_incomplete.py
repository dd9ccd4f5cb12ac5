#!/usr/bin/env python3
"""The day of a watched SQLite database in WAL mode stays `incomplete` after the database is closed and delivered.

Promise (K37, K8): a day is `complete` if nothing is missing, and a finished version follows an unfinished one.
Steps, without a fault: the logger pauses for settle_time, and later closes the database. SQLite deletes the -wal and -shm files.
Got: their unfinished versions keep the day incomplete, and no version can follow them.
CONTROL=1 uses journal_mode=DELETE.
"""

import os
import sqlite3

from answers_harness import *

base = Node("base", "base", clock=True)
station = Node("station", "station", clock=True, config=format_watch("data", 'settle_time = "1s"'))
date = advance_to_next_noon()
database = sqlite3.connect("data/log.db")
database.executescript(f"pragma journal_mode = {'delete' if IS_CONTROL else 'wal'}; create table samples(data); insert into samples values (1);")
for name in os.listdir("data"):
    os.utime("data/" + name, (get_time(), get_time()))
require_condition(lambda: len(station.files("--state", "accepted") + station.files("--state", "ignored")) == len(os.listdir("data")), "unfinished versions")
database.close()
require_condition(lambda: len(station.files("--state", "accepted", "data/log.db")) == 2, "finished version")
advance_to_next_noon()
is_complete = wait_until(lambda: meet(station, base) and list_days(base)[date]["state"] == "complete", 8)
verdict(is_complete, describe_day(list_days(base)[date]))
