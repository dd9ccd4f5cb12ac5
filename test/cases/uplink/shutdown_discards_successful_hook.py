#!/usr/bin/env python3
"""A hook uploads its file and then deletes it, as docs/hook.md permits. The base gets SIGTERM just before the upload ends.

Expected (K28): the run is either killed and repeated, or succeeds and archives its file.
Got: the hook continues while the watchdog lists the processes, deletes the file and exits 0. The base logs "context canceled",
never archives the file, and warns backlog_lost.

CONTROL=1 restarts the base in the middle of each upload. It uses node_harness.
"""

import json
import os
import signal
import time
from pathlib import Path

from node_harness import WORK_DIRECTORY, Node, report_verdict, require_condition

IS_CONTROL = os.environ.get("CONTROL") == "1"
ATTEMPT_COUNT = 6
HOOK_SCRIPT = f"""cd {WORK_DIRECTORY}
[ "$COURIER_IS_MISSING" = false ] || exit 0
cp "$COURIER_DESTINATION" archive/ || exit
[ -e hook.pid ] || {{ echo $$ >hook.pid; read -r line <upload-end; }}
exec rm "$COURIER_DESTINATION"
"""


def is_watchdog_idle(process_id: int) -> bool:
    try:
        return not Path(f"/proc/{process_id}/task/{process_id}/children").read_text()
    except OSError:
        return False


def list_unarchived() -> list[str]:
    return [file["path"] for file in base.list_files() if not file.get("archived_at")]


os.mkdir("archive")
os.mkfifo("upload-end")
pid_file = Path("hook.pid")
base = Node("base", "base", config=f"delivery_hook = {json.dumps(['sh', '-c', HOOK_SCRIPT])}").start_daemon()
station = Node("station", "station").start_daemon(base)
for index in range(ATTEMPT_COUNT):
    pid_file.unlink(missing_ok=True)
    with open("upload-end", "r+b", buffering=0) as upload_end:
        station.send_file(f"trace-{index}", os.urandom(1000))
        require_condition(lambda: pid_file.exists() and pid_file.read_text(), "start of the hook")
        watchdog_id = os.getpgid(int(pid_file.read_text()))
        assert base.process
        base.process.send_signal(signal.SIGTERM)
        while base.process.poll() is None and is_watchdog_idle(watchdog_id):
            time.sleep(0.0005)
        if not IS_CONTROL:
            upload_end.write(b"\n")
        base.process.wait()
    base.start_daemon()
    require_condition(lambda: not list_unarchived() or "backlog_lost" in base.list_warnings(), "result of the hook")
    if list_unarchived():
        break
report_verdict(
    not list_unarchived(),
    f"after {index + 1} restarts, not archived: {list_unarchived()}; uploaded: {sorted(os.listdir('archive'))}; warnings: {base.list_warnings()}",
)
