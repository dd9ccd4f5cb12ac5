#!/usr/bin/env python3
"""A hook links the delivered file into its outbox, and uploads that link. During the run, before the upload has read the
bytes, another program overwrites some of them at the delivered path.

Expected: the base finds the changed hash after the hook and does not archive the file, so the station keeps its copy.
Got: inotify reports reads under the link's directory, so the base takes the change for a stub. It archives the file,
although its own copy and the upload are both damaged.

CONTROL=1 makes the hook read the delivered path. It uses the harness of test/cases/uplink.
"""

import json
import os
from pathlib import Path

from uplink_harness import IS_CONTROL, MB, is_archived, report_verdict, require_condition, send_file, start_fleet, visit_nodes, wait_until

source = '"$COURIER_DESTINATION"' if IS_CONTROL else "outbox"
script = f'cd {os.getcwd()} && ln -f "$COURIER_DESTINATION" outbox && until [ -e resume ]; do sleep 0.2; done && cat {source} >upload && rm outbox'
station, relay, base = start_fleet(f"delivery_hook = {json.dumps(['sh', '-c', script])}")
content = os.urandom(MB)
file_id = send_file(station, "trace", content)
visit_nodes(relay, station, base)
require_condition(Path("outbox").exists, "start of the hook")
with open("base/delivered/station/trace", "r+b") as file:
    file.write(b"damage")
Path("resume").touch()
require_condition(lambda: not Path("outbox").exists(), "end of the hook")

was_archived = wait_until(lambda: is_archived(base, file_id), 8)
report_verdict(not was_archived, f"archived: {was_archived}; the upload is intact: {Path('upload').read_bytes() == content}")
