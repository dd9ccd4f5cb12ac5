#!/usr/bin/env python3
"""An expired version of an unchanged, watched SQLite database is accepted again. Uses the harness of test/cases/ingest.

Promise (docs/watch.md, help: expire): an expiry gives up a file, and a watch accepts it again only if it changes.
Steps: a query limits a checkpoint of a watched database, which then stays open and idle. It is accepted, and the operator expires it.
Got: after max_delay the station accepts the same content under a new ID.
Cause: watch.task.acceptContent compares the version, which has pages from the log, with the bytes of the source. They differ, so it
calls Accept, which takes an expired version for no duplicate.
CONTROL=1: no query is open during the checkpoint.
"""

import sqlite3

from ingest_harness import *

config: str = format_watch("data", 'max_delay = "3s"', 'ignore = ["*-wal", "*-shm"]')
database = sqlite3.connect("data/log.db")
database.executescript("pragma journal_mode = wal; create table samples(data); pragma wal_checkpoint(truncate); insert into samples values (1);")
reader = sqlite3.connect("data/log.db")
if not IS_CONTROL:
    reader.executescript("begin; select count(*) from samples;")
database.executescript("insert into samples values (2); pragma wal_checkpoint(passive);")
station = Node("station", "station", config=config).start_daemon()


def list_states() -> list[str]:
    return [file["state"] for file in station.list_files()]


require_condition(lambda: "accepted" in list_states(), "the acceptance")
station.run_command("expire", station.list_files()[0]["id"])
require_condition(lambda: "expired" in list_states(), "the expiry")
report_verdict(not wait_until(lambda: "accepted" in list_states(), 10), f"versions: {[(file['state'], file['sha256'][:8]) for file in station.list_files()]}")
