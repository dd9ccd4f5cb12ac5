#!/usr/bin/env python3
"""The output tree is copied after version 1 of a file, and `courier backup` runs after version 2. The base's machine is lost,
and both are restored. The station meanwhile accepts version 3.

Expected: the newest version takes the path, as in release 0.3.0.
Got: the base takes its own delivery of version 1 for a foreign file. Version 3 goes to versions/ with
path_conflict, version 1 stays at the path, and `recover` says "done".

CONTROL=1 copies the output tree after version 2. It uses the harness of test/cases/uplink.
"""

import shutil

from uplink_harness import IS_CONTROL, read_tree, report_verdict, send_file, start_fleet, visit_nodes

station, relay, base = start_fleet()
for number in (1, 2):
    send_file(station, "report", b"version %d" % number)
    visit_nodes(relay, station, base, station)
    if number == (2 if IS_CONTROL else 1):
        shutil.copytree("base/delivered", "tree-backup")
base.cli("backup", "backup")
base.stop()
shutil.rmtree("base")
shutil.copytree("backup", "base")
shutil.copytree("tree-backup", "base/delivered", dirs_exist_ok=True)
base.cli("recover", "--approve", "new-store")
base.start()

send_file(station, "report", b"version 3")
for _ in range(3):
    visit_nodes(relay, base, station, base)
    recovery = base.cli("recover", "--approve", "resend", check=False)
delivered = read_tree("base/delivered/station")
report_verdict(
    delivered == {"report": b"version 3"},
    f"output directory: {delivered}; warnings: {base.warnings()}; recover exits {recovery.returncode}: {recovery.stdout[-300:]!r}",
)
