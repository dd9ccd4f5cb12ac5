#!/usr/bin/env python3
"""The hook runs `rclone-hook.sh move` and then registers the file in a catalogue, which is down. It thus fails for
survey/part after the move. The station replaces the directory survey by a file, and the catalogue returns when that arrives.

Expected (K23, K25): the retry for survey/part is not current, and files/ has only the newer file survey.
Got: the retry gets the upload copy with COURIER_IS_CURRENT=true, and moves the newest version out of files/.

CONTROL=1 has no outage of the catalogue. It uses the harness of test/cases/uplink, and needs rclone.
"""

import json
import os
import shutil
from pathlib import Path

from uplink_harness import (
    HOOK_SCRIPT, IS_CONTROL, RCLONE_CONFIG, REMOTE_DIRECTORY, is_archived, read_tree, report_verdict, require_condition, send_file, start_fleet,
    visit_nodes,
)

catalogue = Path("catalogue").resolve()
script = f"""[ "$COURIER_SOURCE_PATH" != survey ] || mkdir -p {catalogue}
RCLONE_CONFIG={RCLONE_CONFIG} {HOOK_SCRIPT} move {REMOTE_DIRECTORY} && touch "{catalogue}/$COURIER_FILE_ID"
"""
if IS_CONTROL:
    os.mkdir(catalogue)
station, relay, base = start_fleet(f'delivery_hook = {json.dumps(["sh", "-c", script])}\ndelivery_hook_timeout = "2h"\n')
older_id = send_file(station, "survey/part", b"older")
visit_nodes(relay, station, base)
require_condition(lambda: is_archived(base, older_id) or "delivery hook failed" in base.log(), "first run of the hook", 300)
shutil.rmtree("source/survey")
newer_id = send_file(station, "survey", b"newer")
visit_nodes(relay, station, base)
require_condition(lambda: (catalogue / older_id).exists() and (catalogue / newer_id).exists(), "success of both runs", 300)
uploads = read_tree(REMOTE_DIRECTORY / "files")
report_verdict(uploads == {"station/survey": b"newer"}, f"files/ has {uploads}; warnings: {base.warnings()}")
