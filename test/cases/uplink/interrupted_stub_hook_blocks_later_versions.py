#!/usr/bin/env python3
"""A hook has uploaded its file and left a stub. The base is restarted before that hook exits, and then gets a new
version. Uses node_harness.

Expected (K20, C23, K23): the run is repeated with its upload copy, and the new version is uploaded as current.
Got: the base deletes the upload copy because the path is not absent. The file is never archived, and later versions conflict.

CONTROL=1 makes the hook delete the file.
"""

import json
import os
from pathlib import Path

from node_harness import WORK_DIRECTORY, Node, report_verdict, require_condition

LAST_COMMAND = "rm" if os.environ.get("CONTROL") == "1" else ": >"
HOOK_SCRIPT = f"""cd {WORK_DIRECTORY} && cp "$COURIER_DESTINATION" "archive/$COURIER_PATH" && {LAST_COMMAND} "$COURIER_DESTINATION" && : >has-uploaded || exit
until [ -e may-finish ]; do sleep 0.1; done
"""

os.mkdir("archive")
base = Node("base", "base", config=f'delivery_hook = {json.dumps(["sh", "-c", HOOK_SCRIPT])}\ndelivery_hook_timeout = "2h"').start_daemon()
station = Node("station", "station").start_daemon(base)
station.send_file("log", b"first")
require_condition(Path("has-uploaded").exists, "first upload")
base.stop_daemon()
Path("may-finish").touch()
base.start_daemon()
station.send_file("log", b"corrected")
require_condition(lambda: any(file.get("archived_at") and file["size_bytes"] == len(b"corrected") for file in base.list_files()), "second upload")
upload, unarchived_count = Path("archive/log").read_bytes(), sum(not file.get("archived_at") for file in base.list_files())
report_verdict(
    upload == b"corrected" and unarchived_count == 0,
    f"the archive has {upload!r}; unarchived files: {unarchived_count}; warnings: {base.list_warnings()}",
)
