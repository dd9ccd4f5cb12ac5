#!/usr/bin/env python3
"""A copying hook has read its file and waits for the remote. A user appends notes to the delivered file
meanwhile. The station then sends a new version. Uses node_harness.

Expected (C25): the edited file keeps its path, with the warning path_conflict.
Got: the base records the edit as the hook's stub. verify calls the file missing, and the new version displaces the user's file without a warning.

CONTROL=1 edits the file after the hook has ended.
"""

import json
import os
from pathlib import Path

from node_harness import WORK_DIRECTORY, Node, report_verdict, require_condition

IS_CONTROL = os.environ.get("CONTROL") == "1"
HOOK_SCRIPT = f"""cd {WORK_DIRECTORY} && cp "$COURIER_DESTINATION" archive/ && : >has-read || exit
until [ -e may-finish ]; do sleep 0.1; done
"""
delivered = Path("base/delivered/station/log")


def append_notes() -> None:
    with delivered.open("ab") as file:
        file.write(b" with notes")


os.mkdir("archive")
base = Node("base", "base", config=f"delivery_hook = {json.dumps(['sh', '-c', HOOK_SCRIPT])}").start_daemon()
station = Node("station", "station").start_daemon(base)
station.send_file("log", b"first")
require_condition(Path("has-read").exists, "start of the hook")
if not IS_CONTROL:
    append_notes()
Path("may-finish").touch()
require_condition(lambda: base.list_files()[0].get("archived_at") or "delivery hook failed" in base.read_log(), "result of the hook")
if IS_CONTROL:
    append_notes()
station.send_file("log", b"second")
station.wait_for_acks()
content = delivered.read_bytes()
report_verdict(content == b"first with notes", f"the path has {content!r}; warnings: {base.list_warnings()}")
