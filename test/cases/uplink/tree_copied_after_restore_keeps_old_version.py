#!/usr/bin/env python3
"""`courier backup` runs before version 1 of a file, and the output tree is copied after it. The base is restored
and started, and the tree is then copied back without its times, as by `cp -r` or `scp -r`. Uses the harness of test/cases/uplink.

Expected (C23, O10): version 2 takes the path, because the file there is a forgotten delivery.
Got: its times make it a user's file. Version 2 goes to versions/ with path_conflict, and version 1 keeps the path.

CONTROL=1 preserves the times.
"""

import os
import shutil
import time

from uplink_harness import IS_CONTROL, read_tree, report_verdict, require_condition, send_file, start_fleet, visit_nodes

station, relay, base = start_fleet()
base.cli("backup", "backup")
send_file(station, "report", b"version 1")
visit_nodes(relay, station, base, station)
shutil.copytree("base/delivered", "tree-backup")
base.stop()
shutil.rmtree("base")
shutil.copytree("backup", "base")
os.makedirs("base/delivered", exist_ok=True)
base.cli("recover", "--approve", "new-store")
base.start()
start_time = time.time()
visit_nodes(relay, base, station, base)
require_condition(lambda: time.time() > start_time + 2, "a time after the restore, which the base records in whole seconds")
shutil.copytree("tree-backup", "base/delivered", dirs_exist_ok=True, copy_function=shutil.copy2 if IS_CONTROL else shutil.copyfile)

send_file(station, "report", b"version 2")
for _ in range(3):
    visit_nodes(relay, station, base)
delivered = read_tree("base/delivered/station")
report_verdict(delivered == {"report": b"version 2"}, f"output directory: {delivered}; warnings: {base.warnings()}")
