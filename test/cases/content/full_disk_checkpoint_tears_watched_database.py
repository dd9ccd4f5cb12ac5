#!/usr/bin/env python3
"""A watched SQLite database is delivered malformed after a checkpoint has failed on a full disk. Nothing crashes.

Promise (docs/watch.md#sqlite-databases): the copy of a database that a program has open for writing contains only whole
transactions. The exceptions require a crash or an unknown writer.
Steps: after a complete checkpoint, the instrument's disk fills during the next one. The logger keeps the database open.
Got: checkCheckpoint takes a copied count of 0 for a recovery, although every restart of the log resets that count.
CONTROL=1 has a disk with enough space.
"""

import os
import shutil
import sqlite3
from contextlib import suppress

from growth_harness import *

DESTINATION = "base/delivered/station/data/log.db"
tmpfs("data", 4 * MB if os.environ.get("CONTROL") == "1" else MB)
base, station = Node("base", "base", clock=True), Node("station", "station", clock=True, config=format_watch(), start=False)
database = sqlite3.connect("data/log.db")
database.executescript("pragma journal_mode = wal; create table samples(data);")
for row_count in (100, 600):
    database.executemany("insert into samples values (?)", [(os.urandom(1000),) for _ in range(row_count)])
    database.commit()
    with suppress(sqlite3.OperationalError):
        database.execute("pragma wal_checkpoint(passive)").fetchall()
station.start()


def is_delivered_or_failed() -> bool:
    advance(10 * SETTLE_SECONDS)
    meet(station, base)
    return os.path.exists(DESTINATION) or bool(station.files("--state", "failed"))


def check_integrity() -> str:
    try:
        return sqlite3.connect(shutil.copy(DESTINATION, "copy.db")).execute("pragma integrity_check").fetchone()[0][:60]
    except sqlite3.DatabaseError as error:
        return str(error)


require_condition(is_delivered_or_failed, "log.db is neither delivered nor failed")
result = check_integrity() if os.path.exists(DESTINATION) else "not accepted"
verdict(result in ("ok", "not accepted"), f"integrity_check: {result!r}")
