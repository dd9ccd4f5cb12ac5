#!/usr/bin/env python3
"""As uplink/recover_makes_displaced_file_current, but "survey" was sent from another directory and is still there,
and an operator has expired a second version of survey/x.

Expected (O10, C23): the remote keeps files/station/survey/x.
Got: the source counts as being back, so its resend is current and displaces the newer directory.

CONTROL=1 has no expired version. It uses the harness of test/cases/uplink, and needs rclone.
"""

import json
import os
import shutil

from uplink_harness import (
    HOOK_SCRIPT, IS_CONTROL, RCLONE_CONFIG, REMOTE_DIRECTORY, is_archived, read_tree, report_verdict, require_condition, send_file,
    start_fleet, visit_nodes, write_file,
)

fail_once = f'[ "$COURIER_PATH" != survey ] && [ "${{COURIER_PATH%-survey}}" = "$COURIER_PATH" ] || [ -e {os.getcwd()}/repaired ] && exec "$@"'
hook = ["sh", "-c", fail_once, "sh", "env", f"RCLONE_CONFIG={RCLONE_CONFIG}", HOOK_SCRIPT, "copy", str(REMOTE_DIRECTORY)]
station, relay, base = start_fleet(f"delivery_hook = {json.dumps(hook)}")
base.cli("backup", "backup")
write_file("old/survey", b"old file")
station.send("--root", "old", "old/survey")
visit_nodes(relay, station, base)
new_id = send_file(station, "survey/x", b"new file")
visit_nodes(relay, station, base)
require_condition(lambda: is_archived(base, new_id), "upload of the newer file")
visit_nodes(relay, base, station)
if not IS_CONTROL:
    station.cli("expire", send_file(station, "survey/x", b"mistake"))

base.stop()
shutil.rmtree("base")
shutil.copytree("backup", "base")
os.makedirs("base/delivered", exist_ok=True)
open("repaired", "w").close()
base.cli("recover", "--approve", "new-store")
base.start()
visit_nodes(relay, base, station, base, station, base)  # The station answers the takeover before any request.


def run_recovery() -> bool:
    visit_nodes(relay, base, station, base)
    return base.cli("recover", "--approve", "resend,accept-history", check=False).returncode == 0


require_condition(run_recovery, "recovery")
require_condition(lambda: any(file["path"] == "survey" and file.get("archived_at") for file in base.files()), "upload of the older file")
current = read_tree(REMOTE_DIRECTORY / "files/station")
report_verdict(current == {"survey/x": b"new file"}, f"current at the remote: {current}; output directory: {base.out()}; warnings: {base.warnings()}")
