#!/usr/bin/env python3
"""A watched file is delivered while the uplink is down. The station gets a new disk, onto which the archive
is copied back with modification times in whole seconds, as tar and scp -p do. Uses node_harness.

Expected (B5, C7, K13): the file is a duplicate.
Got: the base asks for a replacement to get a second copy, and delivers that as a new version.

CONTROL=1 has a working uplink.
"""

import os
import shutil
from pathlib import Path

from node_harness import WORK_DIRECTORY, Node, report_verdict, require_condition

IS_CONTROL = os.environ.get("CONTROL") == "1"


def is_delivered() -> bool:
    return [file["state"] for file in station.list_files() if file["path"]] == ["delivered"]


source = Path("data/trace")
source.parent.mkdir()
source.write_bytes(os.urandom(100_000))
os.utime(source, (1e9 + 0.5, 1e9 + 0.5))
base = Node("base", "base", config=f'delivery_hook = ["{"true" if IS_CONTROL else "false"}"]').start_daemon()
station = Node("station", "station", config=f'[[watch]]\ndirectory = "{WORK_DIRECTORY}/data"\nsettle_time = "1s"').start_daemon(base)
require_condition(is_delivered, "first delivery")
require_condition(lambda: not IS_CONTROL or base.list_files()[0].get("archived_at"), "upload")

station.stop_daemon()
shutil.rmtree("station/store")
os.utime(source, (1e9, 1e9))
station.run_command("recover", "--approve", "new-store")
station.start_daemon(base)
require_condition(lambda: is_delivered() and [file["state"] for file in base.list_files()] == ["delivered"] * 2, "reconciliation")
destinations = [os.path.relpath(file["destination"]) for file in base.list_files() if file.get("destination")]
report_verdict(len(destinations) == 1, f"deliveries of one file: {destinations}")
