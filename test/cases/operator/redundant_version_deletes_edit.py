#!/usr/bin/env python3
"""The base deletes an edited file in versions/ by itself, although `prune` would keep it.

Steps: during an uplink outage, three versions of a log arrive, of which the last is a delta that extends the second. A user
appends notes to the second version in versions/, which changes its size and time. The uplink returns.

Expected: a version that was edited is always kept (O20), and the next version no longer repeats or extends its bytes (C24).
Got: the base deletes it without a check of its size, time or hash. The hook skips it as changed, so the edit exists nowhere.
CONTROL=1: the last version travels whole (`--again`), and `prune --yes` is the only path that could delete the edit.
"""
import time

from operator_harness import HOOK_CONFIG, IS_CONTROL, UPLINK_FLAG, UPLOAD_DIRECTORY, Node, generate_content, read_file, report_verdict, require_condition

base, station, truck = Node("base", "base", HOOK_CONFIG), Node("station", "station"), Node("truck", "relay")
content = b""
file_ids: list[str] = []
for index in range(3):
    content += generate_content(300_000)
    file_ids.append(station.send_file("day.log", content, *(["--again"] if IS_CONTROL and index == 2 else [])))
    truck.visit_nodes(station, base, station)
version = base.directory / f"versions/station/{file_ids[1]}-day.log"
edited_content = version.read_bytes() + b"notes of the analyst\n"
version.write_bytes(edited_content)
UPLINK_FLAG.touch()
base.stop_daemon()  # A start retries the hook at once.
base.start_daemon()
require_condition(lambda: read_file(UPLOAD_DIRECTORY / "day.log") == content, "the newest version is uploaded")
time.sleep(3)
if IS_CONTROL:
    base.run_command("prune", "--yes")
copies = [path.name for root in (base.directory, UPLOAD_DIRECTORY) for path in root.rglob("*day.log*") if read_file(path) == edited_content]
report_verdict(copies, f"copies of the edited version: {copies}")
