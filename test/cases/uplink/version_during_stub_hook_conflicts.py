#!/usr/bin/env python3
"""A hook has uploaded its file and left a stub. A new version arrives before that hook exits. Uses node_harness.

Expected (K22, C23, K23): the new version waits for the hook, takes its path and is uploaded as current.
Got: it goes to versions/ with path_conflict, and the archive keeps the first version at that path.

CONTROL=1 lets the hook exit first.
"""

import json
import os
from pathlib import Path

from node_harness import WORK_DIRECTORY, Node, report_verdict, require_condition

HOOK_SCRIPT = f"""cd {WORK_DIRECTORY} && cp "$COURIER_DESTINATION" "archive/$COURIER_PATH" && : >"$COURIER_DESTINATION" && : >has-stub || exit
until [ -e may-finish ]; do sleep 0.1; done
"""


def count_archived() -> int:
    return sum(bool(file.get("archived_at")) for file in base.list_files())


os.mkdir("archive")
base = Node("base", "base", config=f'delivery_hook = {json.dumps(["sh", "-c", HOOK_SCRIPT])}\ndelivery_hook_timeout = "2h"').start_daemon()
station = Node("station", "station").start_daemon(base)
station.send_file("log", b"first")
require_condition(Path("has-stub").exists, "stub")
if os.environ.get("CONTROL") == "1":
    Path("may-finish").touch()
    require_condition(count_archived, "first upload")
station.send_file("log", b"corrected")
station.send_file("marker", b"follows the new version")
require_condition(Path("base/delivered/station/marker").exists, "delivery of the marker")
Path("may-finish").touch()
require_condition(lambda: count_archived() == 3, "all uploads")
upload = Path("archive/log").read_bytes()
report_verdict(upload == b"corrected", f"the archive has {upload!r}; warnings: {base.list_warnings()}")
