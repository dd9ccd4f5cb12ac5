#!/usr/bin/env python3
"""A logger only inserts rows into a watched SQLite database that has an index, for 25 minutes with a max_delay of 5 minutes.
The station and the base stay in contact. Uses link_harness.

Expected (CHANGELOG): the database "travels whole, from the second time at most every 50 minutes".
Got: each unfinished version resets that limit, so two whole copies travel a few minutes apart.

CONTROL=1 has the default max_delay.
"""

import os
import sqlite3
import sys
import time

sys.argv[1:] = [os.environ["COURIER"]]
from link_harness import Link, Node, advance, verdict  # noqa: E402

STEP_SECONDS = 15
os.mkdir("data")
max_delay = "" if os.environ.get("CONTROL") == "1" else 'max_delay = "5m"'
base = Node("base", "base", clock=True)
station = Node("volcano", "station", clock=True, config=f'[[watch]]\ndirectory = "{os.path.abspath("data")}"\nsettle_time = "30s"\n{max_delay}')
start_time = time.time()
database = sqlite3.connect("data/log.db")
database.executescript("pragma synchronous = off; create table samples(time, channel, data); create index by_channel on samples(channel, time);")


def insert_rows(row_count: int, now: float) -> None:
    database.executemany("insert into samples values (?, ?, ?)", [(now, index % 30, os.urandom(1000)) for index in range(row_count)])
    database.commit()
    os.utime("data/log.db", (now, now))


insert_rows(5000, start_time)
link, counted_bytes = Link(station, base), 0
transfer_minutes: list[float] = []
recent_bytes = [0, 0]
for elapsed_seconds in range(0, 25 * 60, STEP_SECONDS):
    insert_rows(30, start_time + elapsed_seconds)
    advance(STEP_SECONDS)
    time.sleep(0.7)
    if link.bytes - max(recent_bytes[-2], counted_bytes) > 0.8 * os.path.getsize("data/log.db"):
        transfer_minutes.append(elapsed_seconds / 60)
        counted_bytes = link.bytes
    recent_bytes.append(link.bytes)
if not transfer_minutes or link.ended.is_set():
    raise RuntimeError("the contact has ended, or has not carried the database")
gaps = [later - earlier for earlier, later in zip(transfer_minutes[1:], transfer_minutes[2:])]
verdict(all(gap >= 48 for gap in gaps), f"whole transfers at minutes {transfer_minutes}; {link.bytes} bytes for a file of {os.path.getsize('data/log.db')}; {len(base.out('base/versions'))} files in versions/")
