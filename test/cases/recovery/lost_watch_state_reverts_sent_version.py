#!/usr/bin/env python3
"""A kill loses the newest watch state, and an unchanged watched file then undoes a later `send` of its path.

Steps: a watched file is accepted, and a correction of its path is sent from another directory. The station is killed
before its next scan, which is when it saves the watch state, and is started again.

Expected: the correction keeps the path (C23, B8, docs/watch.md).
Got: the watched file is accepted a second time as the newest version, and the correction moves to versions/.
TRIGGER=delete: the station stops normally and its watch-*.log, which the docs call a cache, is deleted.
TRIGGER=new-store: both versions are delivered, and the station gets an empty store by the runbook.
CONTROL=1: the station stops normally.
"""
import os
import shutil
import signal

from operator_harness import (IS_CONTROL, SOURCE_DIRECTORY, Node, generate_content, read_file, report_verdict, require_condition, write_source)

TRIGGER = "" if IS_CONTROL else os.environ.get("TRIGGER", "kill")


def is_everything_delivered(path: str) -> bool:
    truck.visit_nodes(station, base, station)
    files = station.list_files()
    return any(file["path"] == path for file in files) and all(file["state"] == "delivered" for file in files)


original, correction = generate_content(), generate_content()
write_source("instrument/data/trace", original)
base, truck = Node("base", "base"), Node("truck", "relay")
station = Node("station", "station", f'[[watch]]\ndirectory = "{SOURCE_DIRECTORY}/instrument/data"\nsettle_time = "12s"\n')
require_condition(lambda: station.list_files("--state", "accepted"), "the watched file is accepted")
station.send_file("data/trace", correction)
if TRIGGER == "new-store":
    require_condition(lambda: is_everything_delivered("data/trace"), "both versions are acked")
station.stop_daemon(signal.SIGKILL if TRIGGER == "kill" else signal.SIGTERM)
if TRIGGER == "delete":
    next(station.directory.rglob("watch-*.log")).unlink()
elif TRIGGER == "new-store":
    shutil.rmtree(station.directory / "store")
    station.run_recover("--approve", "new-store", is_printed=False).check_returncode()
write_source("instrument/data/marker", b"settles no earlier than data/trace")
station.start_daemon()
require_condition(lambda: is_everything_delivered("data/marker"), "every file is acked", 180)

is_corrected = read_file(base.directory / "delivered/station/data/trace") == correction
report_verdict(is_corrected, f"the path has the correction: {is_corrected}; the base lists {len(base.list_files('data/trace'))} versions")
