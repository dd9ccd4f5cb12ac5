#!/usr/bin/env python3
"""The station sends the file "survey", whose upload fails, replaces it by a directory, and sends survey/x, which the
packaged rclone hook uploads. The base is restored from a backup that lacks both, and `recover` fetches the second copy
of the unarchived file.

Expected: a restored base gives no path or upload to an older version, so the remote keeps files/station/survey/x.
Got: the resend takes the path as current, the hook moves the newer directory out of files/, and `recover` says "done".

CONTROL=1 makes the backup after both deliveries. It uses the harness of test/cases/uplink, and needs rclone.
"""

import json
import os
import shutil

from uplink_harness import (
    HOOK_SCRIPT, IS_CONTROL, RCLONE_CONFIG, REMOTE_DIRECTORY, is_archived, read_tree, report_verdict, require_condition, send_file,
    start_fleet, visit_nodes,
)

fail_once = f'[ "$COURIER_PATH" != survey ] && [ "${{COURIER_PATH%-survey}}" = "$COURIER_PATH" ] || [ -e {os.getcwd()}/repaired ] && exec "$@"'
hook = ["sh", "-c", fail_once, "sh", "env", f"RCLONE_CONFIG={RCLONE_CONFIG}", HOOK_SCRIPT, "copy", str(REMOTE_DIRECTORY)]
station, relay, base = start_fleet(f"delivery_hook = {json.dumps(hook)}")
if not IS_CONTROL:
    base.cli("backup", "backup")
send_file(station, "survey", b"old file")
visit_nodes(relay, station, base)
os.remove("source/survey")
new_id = send_file(station, "survey/x", b"new file")
visit_nodes(relay, station, base)
require_condition(lambda: is_archived(base, new_id), "upload of the newer file")
visit_nodes(relay, base, station)
if IS_CONTROL:
    base.cli("backup", "backup")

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
