#!/usr/bin/env python3
"""`send` refuses an intact, idle SQLite database because of a partial checkpoint that never happened.

Promise (docs/watch.md#sqlite-databases): `send` fails only if a query has made the last checkpoint copy a part of a transaction.
Steps: a logger sets a flag, inserts rows and clears the flag. It is killed and reopens the database. No checkpoint has run, so
the database file is unchanged.
Got: every `send` fails with "the last SQLite checkpoint has copied only a part of a transaction". Release 0.3.0 accepts the file.
Cause: compareFrames takes the frame that restores the flag's page for one that a checkpoint has copied.
CONTROL=1 leaves the flag at a new value.
"""

import os
import sqlite3
import subprocess
import sys

from growth_harness import *

FINAL_STATE: int = 2 if os.environ.get("CONTROL") == "1" else 0
LOGGER = f"""
import os, signal, sqlite3
database = sqlite3.connect("log.db")
database.executescript('''update status set state = 1; insert into samples values (randomblob(100)); update status set state = {FINAL_STATE};''')
os.kill(os.getpid(), signal.SIGKILL)
"""
station = Node("station", "station")
database = sqlite3.connect("log.db")
database.executescript("pragma journal_mode = wal; create table samples(data); create table status(state); insert into status values (0);")
database.close()
checkpoint_time_ns = os.stat("log.db").st_mtime_ns
subprocess.run([sys.executable, "-c", LOGGER])
database = sqlite3.connect("log.db")
database.execute("select count(*) from samples").fetchall()
if os.stat("log.db").st_mtime_ns != checkpoint_time_ns:
    raise RuntimeError("setup failed: log.db has changed since its complete checkpoint")
results = [station.send("log.db", check=False) for _ in range(3)]
verdict(results[-1].returncode == 0, f"exit codes {[result.returncode for result in results]}: {results[-1].stderr.strip()[:170]!r}")
