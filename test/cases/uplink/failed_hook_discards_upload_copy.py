#!/usr/bin/env python3
"""A shell hook runs an uploader that takes its file away. That uploader gets SIGKILL once, as from the OOM killer,
so the shell exits with status 137. Uses node_harness.

Expected (K21, K28, docs/hook.md "A run that deletes its file and is then killed is repeated with that copy"): the file is uploaded.
Got: the base deletes its upload copy, which is its only one, and never uploads the file.

CONTROL=1 starts the uploader with exec, so that the base sees the signal.
"""

import json
import os
import signal
from pathlib import Path

from node_harness import WORK_DIRECTORY, Node, report_verdict, require_condition

Path("uploader").write_text("""[ "$COURIER_IS_MISSING" = false ] || { : >finished; exit; }
exec <"$COURIER_DESTINATION" && rm "$COURIER_DESTINATION"
[ -e uploader.pid ] || { echo $$ >uploader.pid; exec sleep 900; }
cat >upload && : >finished
""")
hook = f"cd {WORK_DIRECTORY} && {'exec' if os.environ.get('CONTROL') == '1' else ''} sh uploader && echo uploaded"
base = Node("base", "base", config=f'delivery_hook = {json.dumps(["sh", "-c", hook])}\ndelivery_hook_timeout = "2h"').start_daemon()
Node("station", "station").start_daemon(base).send_file("trace", b"samples")
pid_file = Path("uploader.pid")
require_condition(lambda: pid_file.exists() and pid_file.read_text(), "start of the uploader")
os.kill(int(pid_file.read_text()), signal.SIGKILL)
require_condition(Path("finished").exists, "second run")
report_verdict(Path("upload").exists(), f"uploaded: {Path('upload').exists()}; uploading/ has {os.listdir('base/uploading')}")
