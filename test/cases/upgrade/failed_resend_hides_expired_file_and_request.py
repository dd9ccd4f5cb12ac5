#!/usr/bin/env python3
"""After a round trip, `request list` names the files whose sources are gone, and `files` reports each state (O17, K31).

Steps: the station expires a file, and its source is deleted. The base requests a resend, and the station answers.
Expected: `request list` shows the request as unavailable, and `files --state expired` still lists the file.
Got: the base lists neither, as if the request had been fulfilled.
Control: the file is delivered instead of expired.
"""

from upgrade_harness import IS_CONTROL, Node, report_verdict, require_condition, write_file

base, station = Node("base", "base").start_daemon(), Node("ridge", "station").start_daemon()
source = write_file("trace.bin", "content")
file_id = station.run_command("send", source).stdout.split()[0]
if not IS_CONTROL:
    station.run_command("expire", file_id)
expected_state = "delivered" if IS_CONTROL else "expired"
require_condition(lambda: station.visit_nodes(base) and base.list_files("--state", expected_state), f"the base lists the file as {expected_state}")
source.unlink()
base.run_command("request", "resend", "trace.bin")


def list_requests() -> str:
    return base.run_command("request", "list").stdout


unanswered = list_requests()
assert file_id in unanswered
require_condition(lambda: station.visit_nodes(base) and list_requests() != unanswered, "the station's answer has arrived")
requests, files = list_requests(), base.list_files("--state", expected_state)
report_verdict("unavailable" in requests and len(files) == 1, f"request list: {requests!r}; {len(files)} {expected_state} files are listed")
