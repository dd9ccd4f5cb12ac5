#!/usr/bin/env python3
"""The repeat of a killed hook run gets an old file as current although its path is now a directory, and displaces the newer files (K23, K25).

Steps: the hook runs `rclone-hook.sh move` and then registers the file in a catalogue. For the file survey, that second step is killed,
and the uplink is down until the next delivery. The station replaces the file survey by a directory, and sends survey/part.
CONTROL=1 does not kill the run. The case needs rclone.
Expected: the repeat for survey is not current, and files/ has only survey/part.
Got: the repeat has COURIER_IS_CURRENT=true, and moves the newer directory out of files/ for good. No node warns.
Cause: watchUploadSource selects the upload copy whenever the path lacks the content, but checkCurrent calls IsDisplaced only if the
path is absent. The directory at the path thus counts as the file having its path.
"""

import json
import os
from pathlib import Path

from uplink_harness import (
    HOOK_SCRIPT, IS_CONTROL, RCLONE_CONFIG, REMOTE_DIRECTORY, is_archived, read_tree, report_verdict, require_condition, send_file, start_fleet,
    visit_nodes,
)

catalogue, outage_marker = Path("catalogue").resolve(), Path("outage").resolve()
script = f"""[ ! -e {outage_marker} ] || [ "$COURIER_SOURCE_PATH" = survey/part ] || exit 1
RCLONE_CONFIG={RCLONE_CONFIG} {HOOK_SCRIPT} move {REMOTE_DIRECTORY} || exit
[ -e {catalogue} ] || {{ touch {catalogue} {outage_marker}; kill -KILL $$; }}
rm -f {outage_marker}
echo "$COURIER_SOURCE_PATH $COURIER_IS_CURRENT" >>{catalogue}
"""
if IS_CONTROL:
    catalogue.touch()
station, relay, base = start_fleet(f'delivery_hook = {json.dumps(["sh", "-c", script])}\ndelivery_hook_timeout = "2h"\n')
older_id = send_file(station, "survey", b"older")
visit_nodes(relay, station, base)
require_condition(lambda: is_archived(base, older_id) or "delivery hook failed" in base.log(), "first run of the hook", 300)
os.remove("source/survey")
newer_id = send_file(station, "survey/part", b"newer")
visit_nodes(relay, station, base)
require_condition(lambda: is_archived(base, newer_id), "upload of the newer file", 300)
require_condition(lambda: is_archived(base, older_id) or "delivery hook skipped" in base.log(), "repeat for the older file", 300)
uploads = read_tree(REMOTE_DIRECTORY / "files")
report_verdict(uploads == {"station/survey/part": b"newer"},
               f"files/ has {uploads}; runs: {catalogue.read_text().splitlines()}; warnings: {base.warnings()}")
