#!/usr/bin/env python3
"""A logger only inserts rows into a watched SQLite database that has an index. The station and the base stay in contact.
Uses the harness of test/cases/answers.

Expected (K14, C26), and true of release 0.3.0: each increment carries the new and changed bytes, and growing/ follows the file.
Got: the second increment is the whole file again, the first copy is abandoned to versions/, and increments then stop for
50 minutes, 100 minutes and so on. Each of those is again the whole file, and leaves another copy in versions/.
CONTROL=1: the table has no index.
"""

import sqlite3

from answers_harness import *

base = Node("base", "base", clock=True)
station = Node("volcano", "station", clock=True, config=format_watch("data", 'settle_time = "30s"'))
database = sqlite3.connect("data/log.db")
database.executescript("pragma synchronous = off; create table samples(time, channel, data);")
if not IS_CONTROL:
    database.execute("create index by_channel on samples(channel, time)")


def insert_rows(row_count: int) -> None:
    rows = [(time.time(), index % 30, os.urandom(1000)) for index in range(row_count)]
    database.executemany("insert into samples values (?, ?, ?)", rows)
    database.commit()
    os.utime("data/log.db", (get_time(), get_time()))


insert_rows(5000)
link, growing_path, sizes = Link(station, base), "base/growing/volcano/data/log.db", set()
for _ in range(70):
    insert_rows(30)
    advance_clocks(15)
    time.sleep(0.7)
    if os.path.exists(growing_path):
        sizes.add(os.path.getsize(growing_path))
if not sizes:
    raise RuntimeError("no increment has arrived")
abandoned = base.out("base/versions")
verdict(
    not abandoned,
    f"{len(sizes)} increments arrived in {link.bytes} bytes; growing/ has {max(sizes)} of {os.path.getsize('data/log.db')} bytes; versions/ has {abandoned}",
)
