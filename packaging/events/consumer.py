#!/usr/bin/env python3
"""Copies the events of a courier base into an SQLite database, each exactly once.

Usage: consumer.py BASE_DIRECTORY DATABASE [--follow]

Adapt process_event. Its changes are committed together with the cursor, so the program may be killed at any time.
"""

import json
import os
import sqlite3
import subprocess
import sys
import time

EXIT_FAILURE, EXIT_INVALID_CURSOR = 1, 4


def process_event(database: sqlite3.Connection, event: dict) -> None:
    # The key only matters after a restore of the base. A path can have any bytes.
    database.execute("INSERT OR IGNORE INTO events VALUES (?, ?, ?, ?, ?)",
                     (event["type"], event["id"], event["station"], os.fsencode(event["path"]), event.get("sha256")))


def consume_events(database: sqlite3.Connection, base_directory: str, flags: list[str]) -> int:
    """Processes the events after the stored cursor, and returns the exit code of courier."""
    (cursor,) = database.execute("SELECT cursor FROM progress").fetchone()
    with subprocess.Popen(["courier", "events", "-d", base_directory, "--json", "--after", cursor, *flags], stdout=subprocess.PIPE) as feed:
        partial_line = b""
        while chunk := feed.stdout.read1(1 << 20):
            *lines, partial_line = (partial_line + chunk).split(b"\n")
            with database:
                for event in map(json.loads, lines):
                    process_event(database, event)
                    cursor = event["cursor"]
                database.execute("UPDATE progress SET cursor = ?", (cursor,))
    return feed.returncode


def main(base_directory: str, database_path: str, *flags: str) -> int:
    database = sqlite3.connect(database_path)
    database.executescript("""
        PRAGMA journal_mode = WAL;
        PRAGMA synchronous = NORMAL;
        CREATE TABLE IF NOT EXISTS events (type, id, station, path, sha256, UNIQUE (type, id));
        CREATE TABLE IF NOT EXISTS progress AS SELECT '' AS cursor;
    """)
    while True:
        exit_code = consume_events(database, base_directory, list(flags))
        if exit_code == EXIT_INVALID_CURSOR:
            with database:
                database.execute("UPDATE progress SET cursor = ''")
        elif exit_code == EXIT_FAILURE and "--follow" in flags:
            time.sleep(1)  # The base is restarting.
        else:
            return exit_code


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) >= 3 else __doc__)
