#!/usr/bin/env python3
"""A `reconciling` file stays pending for good if its source becomes a directory, or its directory a file (K13, K41, C21; docs/cli.md).

Steps: a station with a new store lists two old watched files as `reconciling`. Before the base answers, one becomes a directory, and the
directory of the other becomes a file. Make round trips. CONTROL=1 only deletes both sources.
Expected: the inquiries are abandoned, as for any vanished source, and `wait --until delivered` succeeds.
Got: both stay `reconciling` on every node and are stalled at the base. `wait` never succeeds, although `recover` prints `done`.
Cause: store.isContentLost accepts fs.ErrNotExist, but neither ENOTDIR nor the error for a source that is not a regular file, so
replaceVersion retries every minute without setting replacementLoss.
"""

import os
import shutil
import time

from fleet_harness import Node, check_setup, finish, wait_until
from history_harness import IS_CONTROL, SOURCES, create_watch_config, run_round_trips, wipe_store, write_source

base, station, relay = Node("base", "base"), Node("ridge", "station", create_watch_config("data")), Node("truck", "relay")
run_round_trips(relay, station, base)
station.kill()
for path in ("data/run1/trace", "data/run2"):
    write_source(path, os.urandom(50_000), mtime=time.time() - 3600)
wipe_store(station)
check_setup(wait_until(lambda: len(station.list_files("--state", "reconciling")) == 2), "the files are not reconciling")
shutil.rmtree(SOURCES / "data/run1")
(SOURCES / "data/run2").unlink()
for path in ("data/other",) if IS_CONTROL else ("data/run1", "data/run2/trace"):
    write_source(path, os.urandom(1000))
run_round_trips(relay, station, base, 6)
wait_code = station.run_client("wait", "--until", "delivered", "--timeout", "5s", check=False).returncode
recover_code = station.run_client("recover", "--approve", "expire", check=False).returncode
finish(wait_code == 0, f"wait exits {wait_code}, recover {recover_code}; {[(row['path'], row['state']) for row in station.list_files()]}")
