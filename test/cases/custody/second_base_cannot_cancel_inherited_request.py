#!/usr/bin/env python3
"""`request cancel` must end a request (O17).

Steps: the base requests a resend and fails. A spare with another name takes over, lists the request and cancels it.
Got: the command prints "cancel" and exits 0, but the request stays open, and the station would send the file again.
Cause: requestIndex is the union of the Request hints of all bases. The spare's empty hint replaces none of the first base's.
Control: the first base cancels the request.
"""

import shutil

from custody_harness import IS_CONTROL, Node, check_setup, report_verdict, run_contact, write_random_file


def visit_nodes(*peers: Node) -> None:
    for peer in peers:
        run_contact(truck, peer)


station, truck = Node("ridge", "station"), Node("truck", "relay")
shutil.copytree("fleet", "fleet-backup")
base = Node("base", "base")
station.run_command("send", write_random_file("trace", 5000))
visit_nodes(base, station, base, station)
base.run_command("request", "resend", "trace")
visit_nodes(base)
if not IS_CONTROL:
    base.stop_daemon()
    shutil.rmtree("fleet")
    shutil.move("fleet-backup", "fleet")
    base = Node("spare", "base")
    visit_nodes(base)
    base.run_command("confirm")
file_id = station.list_files()[0]["id"]
check_setup(file_id in base.run_command("request", "list").stdout, "the request is not listed")
base.run_command("request", "cancel", file_id)
visit_nodes(base)
listing = base.run_command("request", "list").stdout
report_verdict(file_id not in listing, f"request list after the cancellation: {listing!r}")
