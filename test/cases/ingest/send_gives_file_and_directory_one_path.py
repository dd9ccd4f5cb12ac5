#!/usr/bin/env python3
"""One `send` names the directory camera/log and the file gps/log, which both get the path "log". Uses node_harness.

Expected (C8, K1): every accepted file arrives at its path, or `send` reports the collision as it does for two files.
Got: `send` exits 0, and the base takes one argument for a replacement of the other, which goes to versions/.

CONTROL=1 passes a common --root.
"""

import json
import os
from pathlib import Path

from node_harness import Node, report_verdict

base = Node("base", "base").start_daemon()
station = Node("station", "station").start_daemon(base)
for source in map(Path, ("camera/log/monday", "camera/log/tuesday", "gps/log")):
    source.parent.mkdir(parents=True, exist_ok=True)
    source.write_bytes(os.urandom(1000))
flags = ["--root", "."] if os.environ.get("CONTROL") == "1" else []
results = map(json.loads, station.run_command("send", "--json", *flags, "camera/log", "gps/log", check=False).splitlines())
accepted = [file["path"] for file in results if file["id"]]
if not accepted:
    raise RuntimeError("send has accepted no file")
station.wait_for_acks()
missing = [path for path in accepted if not Path("base/delivered/station", path).is_file()]
report_verdict(not missing, f"accepted: {accepted}; not in the output directory: {missing}; warnings: {base.list_warnings()}")
