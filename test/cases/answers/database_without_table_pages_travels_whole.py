#!/usr/bin/env python3
"""A logger only inserts rows into a watched SQLite table WITHOUT ROWID, with the primary key (channel, time).
Uses the harness of test/cases/answers.

Expected (K14, C26), and true of release 0.3.0: each increment carries the new and changed bytes.
Got: the database has no page of type 0x0d, so it never counts as the same one. The second increment is the whole file again,
the first copy is abandoned to versions/, and the next increment waits 50 minutes.
CONTROL=1: the table has row IDs.
"""

import sqlite3
from pathlib import Path

from answers_harness import *

base = Node("base", "base", clock=True)
station = Node("volcano", "station", clock=True, config=format_watch("data", 'settle_time = "1h"'))
database = sqlite3.connect("data/log.db")
database.executescript(f"pragma synchronous = off; create table samples(time, channel, data, primary key(channel, time)) {'' if IS_CONTROL else 'without rowid'}")
growing_path = Path("base/growing/volcano/data/log.db")


def insert_rows(row_count: int) -> bytes:
    rows = [(time.time_ns() + index, index % 30, os.urandom(400)) for index in range(row_count)]
    database.executemany("insert into samples values (?, ?, ?)", rows)
    database.commit()
    os.utime("data/log.db", (get_time(), get_time()))
    return rows[-1][2]


def send_increment(row: bytes) -> bool:
    insert_rows(30)
    advance_clocks(20)
    meet(station, base)
    try:
        return bool(base.out("base/versions")) or row in growing_path.read_bytes()
    except FileNotFoundError:
        return False


insert_rows(3000)
for _ in range(4):
    last_row = insert_rows(30)
    require_condition(lambda: send_increment(last_row), "no increment has arrived", 120)
abandoned = base.out("base/versions")
verdict(not abandoned, f"versions/ has {abandoned}")
