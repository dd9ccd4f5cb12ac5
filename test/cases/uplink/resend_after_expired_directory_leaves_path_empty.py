#!/usr/bin/env python3
"""The file survey is delivered. survey/part is sent by mistake and expired before it leaves the station. The base,
which runs release 0.3.0, loses survey and requests it again.

Expected (O16, U1): the resend takes its path.
Got: the station counts the expired file as displacing. The resend goes to versions/, and the request stays open.

CONTROL=1 sends no survey/part. It uses the harness of test/cases/uplink, and needs COURIER_0_3_0.
"""

import os
import shutil

from uplink_harness import IS_CONTROL, Node, link_harness, read_tree, report_verdict, require_condition, send_file, visit_nodes

station, relay, base = Node("station", "station"), Node("relay", "relay"), Node("base", "base", start=False)
current_binary, link_harness.BIN = link_harness.BIN, os.environ["COURIER_0_3_0"]
base.start()
link_harness.BIN = current_binary


def deliver_and_count() -> int:
    visit_nodes(relay, base, station, base)
    return sum(file["state"] == "delivered" for file in base.files())


file_id = send_file(station, "survey", b"content")
require_condition(lambda: deliver_and_count() == 1, "first delivery", 180)
if not IS_CONTROL:
    os.rename("source/survey", "survey")
    station.cli("expire", "--yes", send_file(station, "survey/part", b"mistake"))
    shutil.rmtree("source/survey")
    os.rename("survey", "source/survey")
os.remove("base/delivered/station/survey")
base.cli("request", "resend", file_id)
require_condition(lambda: deliver_and_count() == 2, "delivery of the resend", 180)
output = read_tree("base/delivered")
report_verdict(output == {"station/survey": b"content"}, f"output: {output}; versions: {list(read_tree('base/versions'))}")
