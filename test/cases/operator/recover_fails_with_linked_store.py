#!/usr/bin/env python3
"""A station whose store is a link has no backup after the runbook's `cp -a`, and `recover` cannot handle its replaced disk.

Steps: NODE/store is a symbolic link to a directory on a data disk. A file is accepted, and the stopped station is copied with
`cp -a`, which copies only the link. The disk is replaced by an empty one, and the runbook's restore is followed.

Expected: `recover` handles a replaced disk and a restored backup (O6).
Got: the approved step `new-store` fails with "mkdir NODE/store: file exists" at every repeat, and so does `init store`.
CONTROL=1: the store is a directory, which is lost in the same way.
"""
import shutil
import subprocess

from operator_harness import IS_CONTROL, WORK_DIRECTORY, Node, generate_content, list_tree, report_verdict

station = Node("station", "station", is_started=False)
store = station.directory / "store"
if not IS_CONTROL:
    (WORK_DIRECTORY / "disk").mkdir()
    store = store.rename(WORK_DIRECTORY / "disk/store")
    (station.directory / "store").symlink_to(store)
station.start_daemon()
station.send_file("trace", generate_content())
station.stop_daemon()
subprocess.run(["cp", "-a", station.directory, "backup"], check=True)
shutil.rmtree(store)
subprocess.run(["mv", "-T", "--backup=numbered", station.directory, f"{station.directory}.damaged"], check=True)
subprocess.run(["cp", "-a", "backup", station.directory], check=True)
result = station.run_recover("--approve", "new-store,replace-store")
spool_count = sum(path.endswith(".spool") for path in list_tree(WORK_DIRECTORY / "backup"))
report_verdict(result.returncode == 0, f"recover exits {result.returncode}: {result.stderr.strip()!r}; spool files in the backup: {spool_count}")
