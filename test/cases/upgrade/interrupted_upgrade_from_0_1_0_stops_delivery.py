"""Promise (docs/deployment.md#upgrade, P3): a fleet of 0.1.0 can be upgraded, the base first, and no crash stops delivery.
Only a restored, replaced or copied base holds files back.

Trigger: the base is killed, or loses power, while its first start after the upgrade opens the store.
CONTROL=1 kills it once that start is complete.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

import node_harness
from node_harness import BINARY, Node, report_verdict, require_condition, wait_until

OLD_BINARY = os.environ["COURIER_0_1_0"]
HISTORY_FILE_COUNT = 100

node_harness.BINARY = OLD_BINARY
base, relay, station = Node("base", "base"), Node("truck", "relay"), Node("station", "station")
base.start_daemon(command=(OLD_BINARY,))
station.start_daemon(command=(OLD_BINARY,))
relay.start_daemon(base, station, command=(OLD_BINARY,))
Path("history").mkdir()
for index in range(HISTORY_FILE_COUNT):
    Path(f"history/{index}").write_bytes(os.urandom(100))
station.run_command("send", "history")
station.wait_for_acks()
for node in (relay, base, station):
    node.stop_daemon()

node_harness.BINARY = BINARY
if os.environ.get("CONTROL") == "1":
    base.start_daemon()
else:
    base.process = subprocess.Popen([BINARY, "run", "-d", base.directory, "--no-discovery", "--status-listen", "", "--listen", "127.0.0.1:0"],
                                    stderr=subprocess.DEVNULL)
    deadline = time.monotonic() + 60
    while not (base.directory / "store/base/lineage").exists():  # The start writes this file before it opens the store.
        assert time.monotonic() < deadline, "timeout: the first start writes store/base/lineage"
        time.sleep(0.0002)
base.stop_daemon(signal.SIGKILL)

base.start_daemon()
station.start_daemon().send_file("new.bin", os.urandom(1000))
relay.start_daemon(station)
require_condition(lambda: relay.get_status()["pending_files"] and relay.get_status()["contacts"][0]["done"], "the relay has new.bin")
relay.stop_daemon()
relay.start_daemon(base, station)
delivered_path = base.directory / "delivered/station/new.bin"
require_condition(lambda: delivered_path.exists() or "history_lost" in base.list_warnings(), "the base delivers or holds new.bin")
is_delivered = wait_until(delivered_path.exists, 8)
report_verdict(is_delivered, f"new.bin is delivered: {is_delivered}; warnings: {base.get_status()['warnings']}")
