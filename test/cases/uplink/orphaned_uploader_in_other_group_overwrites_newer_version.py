#!/usr/bin/env python3
"""The delivery hook is a script that runs its uploader under timeout(1), and so in another process group. The base is
killed with SIGKILL during the upload of version 1, and is started again. Version 2 is archived, and then the first upload ends.

Expected: the remote ends with version 2.
Got: the watchdog killed only the script's process group, and the surviving uploader overwrote version 2.

CONTROL=1 runs the uploader directly.
"""

import os
import signal
import time
from pathlib import Path

from uplink_harness import IS_CONTROL, is_archived, report_verdict, require_condition, send_file, start_fleet, visit_nodes, write_file

write_file("upload", b"""#!/bin/sh
content=$(cat "$COURIER_DESTINATION")
if mv pause paused 2>/dev/null; then while [ -e paused ]; do sleep 0.1; done; fi
printf %s "$content" >uploaded
""")
write_file("hook", f'#!/bin/sh\ncd "{os.getcwd()}"\n{"" if IS_CONTROL else "timeout 300"} ./upload || exit 1\n'.encode())
for program in ("upload", "hook"):
    os.chmod(program, 0o755)
station, relay, base = start_fleet(f'delivery_hook = ["{os.path.abspath("hook")}"]')

Path("pause").touch()
send_file(station, "survey.db", b"version 1")
visit_nodes(relay, station, base)
require_condition(Path("paused").exists, "hook of version 1")
base.stop(signal.SIGKILL)
base.start()
file_id = send_file(station, "survey.db", b"version 2")
visit_nodes(relay, station, base)
require_condition(lambda: is_archived(base, file_id), "upload of version 2")
os.remove("paused")
time.sleep(2)

content = Path("uploaded").read_bytes()
report_verdict(content == b"version 2", f"the remote has {content!r}")
