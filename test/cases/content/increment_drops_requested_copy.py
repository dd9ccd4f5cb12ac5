#!/usr/bin/env python3
"""The contact that brings the request for a second copy first drops that copy, to store an increment of a growing file.

Promise (K28, docs/base.md#second-copy, docs/watch.md#growing-files): copies are dropped only to make room for a new file or for
`min_free_space`. An increment accepts no file, and a station that is over half full sends none.
Steps: the uplink is down, and copies of three files of 3 MB fill a quota of 10 MB. A watched file has grown to 4 MB and is still
being written. The base loses its output disk, the operator runs `recover`, and a relay takes the request to the station.
Got: a requested file is lost, although the station has accepted no new file.
Cause: AcceptIncrement counts kept copies as free, and its acceptance lacks sparesCopies. It runs at the start of each contact.
CONTROL=1 has no growing file.
"""

import os
import shutil

from growth_harness import *

IS_CONTROL = os.environ.get("CONTROL") == "1"
os.makedirs("disk/output")
base = Node("base", "base", clock=True, start=False, config=f"""
delivery_hook = ["sh", "-c", 'cp "$COURIER_DESTINATION" {os.path.abspath("archive")}/']
output_directory = "{os.path.abspath("disk/output")}"
work_directory = "{os.path.abspath("disk/work")}"
""")
base.cli("init", "store")
base.start()
station, relay = Node("station", "station", quota=10 * MB, clock=True, config=format_watch()), Node("relay", "relay", clock=True)
trips(1, [relay], [base, station])
paths = [make(f"trace-{index}", 3 * MB) for index in range(3)]
for path in paths:
    station.send(path)
    os.remove(path)
trips(1, [relay], [station, base, station])
require_condition(lambda: station.status().get("unarchived_files") == len(paths), "second copies")

base.stop()
shutil.rmtree("disk")
os.makedirs("disk/output")
os.mkdir("archive")
base.cli("recover", "--approve", "new-store")
base.start()
base.cli("recover", "--approve", "resume,resend", check=False)
meet(relay, base)
if not IS_CONTROL:
    grow_files(station, ["data/log"], 4 * MB)
if "dropped copies" in station.log():
    raise RuntimeError("the station has dropped a copy before the contact")


def run_recovery_round() -> bool:
    trips(1, [relay], [station, base])
    return base.cli("recover", "--approve", "resume,resend", check=False).returncode == 0


wait_until(run_recovery_round, 60)
is_complete = wait_until(lambda: sorted(os.listdir("archive")) == paths, 10)
log_states = [file["state"] for file in station.files("data/log")]
verdict(is_complete, f"archived: {sorted(os.listdir('archive'))}; state of data/log: {log_states}; copies dropped: {'dropped copies' in station.log()}")
