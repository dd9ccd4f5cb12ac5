#!/usr/bin/env python3
"""An intact, idle SQLite database is never accepted, raises no warning, and is read again at every scan. Uses the harness of test/cases/ingest.

Promise (docs/watch.md): the station accepts a file that stays unchanged for settle_time. The limit of 32 MiB is for an incomplete checkpoint.
Steps: a logger adds 36 MB to the log of a database in WAL mode, and is killed before any checkpoint. A program opens the database and only reads.
Got: the database stays `changing` for as long as it is open, and the station reads tens of MB per scan.
Cause: SQLite's recovery sets the count of attempted frames to all frames, although it has copied none. readCheckpointPatch takes that
for a partial checkpoint and returns errCheckpointBehind. For actionAccept, recordFailure has neither a delay nor a failed state for ErrChanged.
CONTROL=1: the logger adds 1 MB.
"""

import sqlite3

from ingest_harness import *

LOGGER: str = f"""
import os, sqlite3
database = sqlite3.connect("data/log.db")
database.executescript("create table samples(data); insert into samples values (1); pragma journal_mode = wal; pragma wal_autocheckpoint = 0;")
database.executemany("insert into samples values (zeroblob(1000000))", [()] * {1 if IS_CONTROL else 36})
database.commit()
os._exit(0)
"""
config: str = format_watch("data", 'ignore = ["*-wal", "*-shm"]')
subprocess.run([sys.executable, "-c", LOGGER], check=True)
database = sqlite3.connect("data/log.db")
database.execute("select count(*) from samples").fetchall()
station, relay, base = start_fleet(config)
require_condition(station.list_files, "the first scan")
is_accepted: bool = wait_until(lambda: any(file["state"] not in ("changing", "ignored") for file in station.list_files()), 15)
read_bytes: int = int(Path(f"/proc/{station.process.pid}/io").read_text().split()[1])
report_verdict(is_accepted, f"states {[file['state'] for file in station.list_files()]}, warnings {station.list_warnings()}, {read_bytes // MB} MB read")
