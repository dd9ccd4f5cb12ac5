#!/usr/bin/env python3
"""As answers/recreated_database_overwrites_acked_rows, but the samples are in a WITHOUT ROWID table, whose leaves have
the page type 0x0a. The last four table pages then belong to the template. Uses the harness of test/cases/answers.

Expected (K16): the source was replaced, so its acked bytes go to versions/.
Got: the second run travels as patches, and no copy of the first remains.
CONTROL=1: the table has row IDs.
"""

import sqlite3
from pathlib import Path

from answers_harness import *

TABLE_OPTIONS = "" if IS_CONTROL else "without rowid"
base = Node("base", "base", clock=True)
station = Node("volcano", "station", clock=True, config=format_watch("data", 'settle_time = "1h"'))
template = sqlite3.connect("template.db")
template.executescript(f"pragma synchronous = off; create table calibration(data); create table samples(time integer primary key, data) {TABLE_OPTIONS};")
template.executemany("insert into calibration values (?)", [(os.urandom(1000),) for _ in range(1000)])
template.commit()
template.close()


def insert_rows(row_count: int) -> list[bytes]:
    rows = [os.urandom(400) for _ in range(row_count)]
    database = sqlite3.connect("data/log.db")
    database.execute("pragma synchronous = off")
    database.executemany("insert into samples select count(*), ? from samples", [(row,) for row in rows])
    database.commit()
    database.close()
    os.utime("data/log.db", (get_time(), get_time()))
    return rows


def count_rows_at_base(rows: list[bytes]) -> int:
    paths = [path for tree in ("growing", "versions", "delivered") for path in Path("base", tree).rglob("*") if path.is_file()]
    try:
        content = b"".join(path.read_bytes() for path in paths)
    except FileNotFoundError:
        return count_rows_at_base(rows)
    return sum(row in content for row in rows)


def send_increment(rows: list[bytes]) -> bool:
    insert_rows(4)
    advance_clocks(20)
    meet(station, base)
    return count_rows_at_base(rows) == len(rows)


shutil.copyfile("template.db", "data/log.db")
first_rows = insert_rows(300)
require_condition(lambda: send_increment(first_rows), "the first run has not arrived", 120)
station.stop()
first_size_bytes = os.path.getsize("data/log.db")
shutil.copyfile("template.db", "data/log.db")
second_rows = insert_rows(300)
while os.path.getsize("data/log.db") <= first_size_bytes:
    insert_rows(20)
station.start()
require_condition(lambda: send_increment(second_rows), "the second run has not arrived", 120)
is_kept = wait_until(lambda: send_increment(first_rows), 10)
verdict(is_kept, f"the base has {count_rows_at_base(first_rows)} of 300 acked rows; versions/ has {base.out('base/versions')}; warnings: {station.warnings()}")
