#!/usr/bin/env python3
"""`recover` must not report a file as lost that the delivery hook has uploaded and moved (docs/runbook.md#recover-a-node).

Steps: a base of release 0.2.0 delivers a file, and its hook moves it away. The fleet is upgraded to 0.3.0 and then to this
release, and the base runs `recover`.
Expected: `done` and exit code 0. The runbook asks for --ignore-missing only if a program other than the hook moves files.
Got: "lost  the base has no verified copy of 1 file", exit code 1, and the offer to deliver it a second time.
Control: the fleet skips 0.3.0. It uses the harness of test/cases/upgrade.
"""

import os

from upgrade_harness import COURIER, COURIER_0_2_0, IS_CONTROL, WORK_DIRECTORY, Node, report_verdict, require_condition, write_file

uploaded_path = WORK_DIRECTORY / "uploaded"
hook = write_file("upload.sh", f'#!/bin/sh\nmv "$COURIER_DESTINATION" {uploaded_path}\n', 0o755)
base = Node("base", "base", config=f'delivery_hook = ["{hook}"]', binary=COURIER_0_2_0).start_daemon()
station = Node("ridge", "station", binary=COURIER_0_2_0).start_daemon()
truck = Node("truck", "relay", binary=COURIER_0_2_0).start_daemon()


def upgrade_fleet(binary: str) -> None:
    for node in (base, truck, station):
        node.restart_daemon(binary)


notified_path = next(base.directory.rglob("notified"))
initial_notified = notified_path.read_bytes()
station.run_command("send", write_file("trace.bin", os.urandom(300_000)))
truck.visit_nodes(base, station, base)
require_condition(uploaded_path.exists, "the hook moves the file")
require_condition(lambda: notified_path.read_bytes() != initial_notified, "the base records the run")
if not IS_CONTROL:
    upgrade_fleet(os.environ["COURIER_0_3_0"])
upgrade_fleet(COURIER)
truck.visit_nodes(base, station, base)
result = base.run_command("recover", check=False)
report_verdict(result.returncode == 0, f"exit code {result.returncode}:\n{result.stdout}")
