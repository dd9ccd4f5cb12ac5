#!/usr/bin/env python3
"""A station with a new store sends an undelivered file of an urgent watch as `bulk`.

Steps: an instrument writes a file while the station's disk is broken. The station gets an empty store by the runbook, and
asks the base about the file. The base has never had it, and asks for its content.

Expected: the station accepts it with the priority of its watch (K12, C16).
Got: it is accepted as `bulk`, the lowest priority.
CONTROL=1: the station keeps its store.
"""
import shutil

from operator_harness import IS_CONTROL, SOURCE_DIRECTORY, Node, generate_content, report_verdict, require_condition, write_source

write_source("events/quake", generate_content())
base, truck = Node("base", "base"), Node("truck", "relay")
station = Node("station", "station", f'[[watch]]\ndirectory = "{SOURCE_DIRECTORY}/events"\nsettle_time = "1s"\npriority = "urgent"\n', is_started=False)
if not IS_CONTROL:
    shutil.rmtree(station.directory / "store")
    station.run_recover("--approve", "new-store", is_printed=False).check_returncode()
station.start_daemon()
require_condition(lambda: truck.visit_nodes(station, base) or base.list_files("--state", "delivered"), "the file is delivered", 180)

priority = base.list_files("--state", "delivered")[0].get("priority")
report_verdict(priority == "urgent", f"the file has travelled with the priority {priority}")
