#!/usr/bin/env python3
"""The uplink is down, so the station keeps second copies. It sends the file "survey", replaces it by a directory, and
sends survey/x. The operator requests the old file by its ID, and later requests that resend by its ID.

Expected: both resends go to versions/, and the newer survey/x keeps its path.
Got: the second resend has the position of the first, which follows survey/x. It takes the path, and the directory goes
to versions/ without a warning.

CONTROL=1 requests the file once. It uses the harness of test/cases/uplink.
"""

import os

from uplink_harness import IS_CONTROL, read_tree, report_verdict, require_condition, send_file, start_fleet, visit_nodes

station, relay, base = start_fleet('delivery_hook = ["false"]')


def list_old_ids() -> list[str]:
    visit_nodes(relay, base, station, base, station)
    return [file["id"] for file in base.files() if file["path"] == "survey" and file["state"] == "delivered"]


send_file(station, "survey", b"old file")
list_old_ids()
os.remove("source/survey")
send_file(station, "survey/x", b"new file")
for count in range(1, 2 if IS_CONTROL else 3):
    base.cli("request", "resend", list_old_ids()[-1])
    require_condition(lambda: len(list_old_ids()) > count, "delivery of the resend")

delivered = read_tree("base/delivered/station")
report_verdict(delivered == {"survey/x": b"new file"}, f"output directory: {delivered}; warnings: {base.warnings()}")
