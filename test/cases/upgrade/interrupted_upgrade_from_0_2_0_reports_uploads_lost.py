"""Promise (docs/runbook.md#recover-a-node): `recover` does not report a file as lost that the delivery hook has uploaded and moved.

Trigger: the base is killed, or loses power, during its first start after a direct upgrade from 0.2.0.
CONTROL=1 kills it after that start has recorded the moved files.
"""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import node_harness
from node_harness import BINARY, WORK_DIRECTORY, Node, report_verdict, require_condition, wait_until

OLD_BINARY = os.environ["COURIER_0_2_0"]
FILE_COUNT = 50

remote_directory = WORK_DIRECTORY / "remote"
remote_directory.mkdir()
node_harness.BINARY = OLD_BINARY
hook = ["sh", "-c", f'mv "$COURIER_DESTINATION" {remote_directory}']
base = Node("base", "base", config=f"delivery_hook = {json.dumps(hook)}").start_daemon(command=(OLD_BINARY,))
station = Node("station", "station").start_daemon(base, command=(OLD_BINARY,))
Path("traces").mkdir()
for index in range(FILE_COUNT):
    Path(f"traces/{index}").write_bytes(os.urandom(100))
station.run_command("send", "traces")
require_condition(lambda: len(os.listdir(remote_directory)) == FILE_COUNT, "the hook moves every file")
station.stop_daemon()
base.stop_daemon()

node_harness.BINARY = BINARY
base.process = subprocess.Popen([BINARY, "run", "-d", base.directory, "--no-discovery", "--status-listen", "", "--listen", "127.0.0.1:0"],
                                stderr=subprocess.DEVNULL)
awaited_path = base.directory / ("delivery-log/moved-before-upgrade" if os.environ.get("CONTROL") == "1" else "store/base/archive-exempt")
deadline = time.monotonic() + 60
while not awaited_path.exists():
    assert time.monotonic() < deadline, f"timeout: the first start writes {awaited_path}"
    time.sleep(0.0002)
base.stop_daemon(signal.SIGKILL)
base.start_daemon()


def list_loss_reports() -> list[str]:
    return [line for line in base.run_command("recover", check=False).decode().splitlines() if line.startswith("lost")]


report_verdict(wait_until(lambda: not list_loss_reports(), 5), f"recover reports {list_loss_reports()}")
