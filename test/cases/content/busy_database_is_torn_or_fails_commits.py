"""Promise (docs/watch.md#sqlite-databases): a copy of a database has only whole transactions, and fails no commit of its writer.

Trigger: `send` runs while a writer with no busy timeout moves amounts between rows and logs each transfer, in each journal and locking mode.
CONTROL=1 lets the writer close the database first.
"""

import os
import shutil
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from node_harness import Node, report_verdict

IS_CONTROL = os.environ.get("CONTROL") == "1"
SEND_COUNT, ACCOUNT_COUNT = 6, 500
WRITER_SOURCE = f"""
import random, select, sqlite3, sys
database = sqlite3.connect(sys.argv[1], timeout=0, isolation_level=None)
database.executescript(sys.argv[2] + "; pragma cache_size = 10; create table accounts(balance, padding); create table transfers(amount); begin")
database.executemany("insert into accounts values (0, randomblob(1000))", [()] * {ACCOUNT_COUNT})
database.execute("commit")
print(flush=True)
while not select.select([sys.stdin], [], [], 0.003)[0]:
    database.execute("begin")
    for _ in range(20):
        amount = random.randrange(1, 1 << 30)
        database.execute("update accounts set balance = balance + ? where rowid = ?", (amount, random.randint(1, {ACCOUNT_COUNT})))
        database.execute("insert into transfers values (?)", (amount,))
    database.execute(random.choice(["commit", "commit", "rollback"]) if "journal_mode = off" not in sys.argv[2] else "commit")
database.close()
"""
MODES = {
    "wal": "pragma journal_mode = wal; pragma synchronous = normal",
    "wal-short-log": "pragma journal_mode = wal; pragma synchronous = off; pragma wal_autocheckpoint = 50; pragma journal_size_limit = 0",
    "wal-exclusive": "pragma locking_mode = exclusive; pragma journal_mode = wal; pragma synchronous = off",
    "delete": "pragma journal_mode = delete",
    "truncate": "pragma page_size = 65536; pragma journal_mode = truncate; pragma synchronous = off",
    "persist": "pragma page_size = 512; pragma journal_mode = persist; pragma synchronous = off",
    "exclusive": "pragma locking_mode = exclusive; pragma synchronous = off",
    "memory": "pragma journal_mode = memory; pragma synchronous = off",
    "off": "pragma journal_mode = off; pragma synchronous = off",
}


def send_during_writes(mode: str) -> list[str]:
    """Returns the errors. Each copy gets a path of its own, through a link to the database's directory."""
    os.mkdir(mode)
    writer = subprocess.Popen([sys.executable, "-c", WRITER_SOURCE, f"{mode}/log.db", MODES[mode]], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout
    writer.stdout.readline()
    if IS_CONTROL:
        writer.communicate()
    accepted_count = 0
    for attempt in range(10 * SEND_COUNT):
        os.symlink(mode, f"{mode}-{attempt}")
        accepted_count += bool(station.run_command("send", "--root", ".", f"{mode}-{attempt}/log.db", check=False).strip())
        if accepted_count == SEND_COUNT:
            break
    if not IS_CONTROL:
        writer.communicate()
    print(f"{mode}: {accepted_count} of {attempt + 1} attempts were accepted")
    errors = [] if writer.returncode == 0 else [f"{mode}: a commit failed"]
    return errors + ([] if accepted_count else [f"{mode}: no copy was accepted"]) + check_database(Path(mode, "log.db"))


def check_database(path: Path) -> list[str]:
    try:
        with closing(sqlite3.connect(shutil.copy(path, f"{path.parent.name}.copy"))) as database:
            result = database.execute("""select (select * from pragma_integrity_check), (select count(*) from transfers) % 20,
                (select sum(balance) from accounts) - (select coalesce(sum(amount), 0) from transfers)""").fetchone()
    except sqlite3.DatabaseError as error:
        result = str(error)
    return [] if result == ("ok", 0, 0) else [f"{path.parent.name}: {str(result)[:60]}"]


base = Node("base", "base").start_daemon()
station = Node("station", "station").start_daemon(base)
with ThreadPoolExecutor(3) as pool:
    errors = [error for mode_errors in pool.map(send_during_writes, MODES) for error in mode_errors]
station.wait_for_acks()
delivered_paths = sorted((base.directory / "delivered/station").glob("*/*"))
errors += [error for path in delivered_paths for error in check_database(path)]
report_verdict(not errors, f"{len(errors)} errors in {len(delivered_paths)} copies: {errors[:8]}")
