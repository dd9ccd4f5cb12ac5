#!/usr/bin/env python3
"""A hook uploads its file to COURIER_PATH and leaves a symbolic link or an empty stub, as docs/hook.md permits. The station
then sends a new version. Uses node_harness.

Expected (C23, K23): the new version takes its path and is uploaded as current.
Got: the base takes the stub for a foreign file. The archive keeps the first version at that path, and `checksums` prints its hash.

CONTROL=1 makes the hook delete the file.
"""

import hashlib
import json
import os
from pathlib import Path

from node_harness import WORK_DIRECTORY, Node, report_verdict, require_condition

NAMES = ["deleted"] if os.environ.get("CONTROL") == "1" else ["link", "stub"]
HOOK_SCRIPT = f"""upload={WORK_DIRECTORY}/archive/$COURIER_PATH
cp "$COURIER_DESTINATION" "$upload" || exit
case $COURIER_SOURCE_PATH in
link) ln -sf "$upload" "$COURIER_DESTINATION" ;;
stub) : >"$COURIER_DESTINATION" ;;
deleted) rm "$COURIER_DESTINATION" ;;
esac
"""

os.mkdir("archive")
base = Node("base", "base", config=f"delivery_hook = {json.dumps(['sh', '-c', HOOK_SCRIPT])}").start_daemon()
station = Node("station", "station").start_daemon(base)
for content in b"first", b"corrected":
    for name in NAMES:
        station.send_file(name, content)
    station.wait_for_acks()
    require_condition(lambda: all(file.get("archived_at") for file in base.list_files()), "upload")

uploads = {name: Path("archive", name).read_bytes() for name in NAMES}
has_newest_hash = hashlib.sha256(b"corrected").hexdigest().encode() in base.run_command("checksums")
report_verdict(
    set(uploads.values()) == {b"corrected"},
    f"archive: {uploads}; checksums has the newest hash: {has_newest_hash}; warnings: {base.list_warnings()}",
)
