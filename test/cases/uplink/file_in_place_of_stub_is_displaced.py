#!/usr/bin/env python3
"""A hook leaves a symbolic link. Later a user replaces the link with a regular file of their own, and the
station sends a new version. Uses node_harness.

Expected (C25): the user's file keeps its path, and the new version goes to versions/ with the warning path_conflict.
Got: `stubbed` has only the ID, so any later file at that path counts as the stub and is moved without a warning.

CONTROL=1 makes the hook delete the file.
"""

import json
import os
from pathlib import Path

from node_harness import WORK_DIRECTORY, Node, report_verdict, require_condition

LAST_COMMAND = "rm" if os.environ.get("CONTROL") == "1" else 'ln -sf "$upload"'
HOOK_SCRIPT = f'upload={WORK_DIRECTORY}/$COURIER_FILE_ID; cp "$COURIER_DESTINATION" "$upload" && {LAST_COMMAND} "$COURIER_DESTINATION"'
USER_CONTENT = b"first, with a user's notes"

base = Node("base", "base", config=f"delivery_hook = {json.dumps(['sh', '-c', HOOK_SCRIPT])}").start_daemon()
station = Node("station", "station").start_daemon(base)


def archive_version(content: bytes) -> None:
    station.send_file("log", content)
    station.wait_for_acks()
    require_condition(lambda: all(file.get("archived_at") for file in base.list_files()), "upload")


archive_version(b"first")
delivered = Path("base/delivered/station/log")
delivered.unlink(missing_ok=True)
delivered.write_bytes(USER_CONTENT)
archive_version(b"second")
report_verdict(delivered.read_bytes() == USER_CONTENT, f"the path has {delivered.read_bytes()!r}; warnings: {base.list_warnings()}")
