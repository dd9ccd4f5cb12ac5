#!/usr/bin/env python3
"""Two files have Windows-1251 names with brackets. The operator expires one by its exact path. Uses node_harness.

Expected (docs/cli.md): expire reads the exact name of a known file as that name, never as a glob.
Got: both are expired. The escaped name is still matched as a glob, in which all invalid UTF-8 bytes are equal.

CONTROL=1 uses parentheses.
"""

import os

from node_harness import Node, report_verdict

suffix = "(1).jpg" if os.environ.get("CONTROL") == "1" else "[1].jpg"
target, other = (os.fsdecode(f"camera/{name}{suffix}".encode("cp1251")) for name in ("север", "запад"))
station = Node("station", "station").start_daemon()
for path in target, other:
    station.send_file(path, os.urandom(1000))
station.run_command("expire", "--yes", target)
states = {file["path"]: file["state"] for file in station.list_files()}
report_verdict(states == {target: "expired", other: "accepted"}, f"the named file is {states[target]}, the other one is {states[other]}")
