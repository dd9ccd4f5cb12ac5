#!/usr/bin/env python3
"""A standing pattern applies until it is cancelled, and no longer (O15, O17).

Steps: the base has the pattern old* and stops. A spare with another name takes over, adds new* and cancels old*. The spare stops,
and the first base returns with its intact store, hears of the spare and is confirmed.
Got: `request list` has old* again, and new* is lost.
Cause: custody.findBaseRequest prefers the node's own hint even if it is older than the spare's, and nothing copies the spare's.
Control: the first base has no pattern.
"""

import shutil

from custody_harness import IS_CONTROL, Node, report_verdict, run_contact


def visit_nodes(*peers: Node) -> None:
    for peer in peers:
        run_contact(truck, peer)


station, truck = Node("ridge", "station"), Node("truck", "relay")
shutil.copytree("fleet", "fleet-backup")
base = Node("base", "base")
if not IS_CONTROL:
    base.run_command("request", "expedite", "--standing", "old*")
visit_nodes(base, station, base, station)
base.stop_daemon()
shutil.rmtree("fleet")
shutil.move("fleet-backup", "fleet")
spare = Node("spare", "base")
visit_nodes(spare, station, spare)
spare.run_command("confirm")
spare.run_command("request", "expedite", "--standing", "new*")
if not IS_CONTROL:
    spare.run_command("request", "cancel", "old*")
visit_nodes(spare, station, spare)
spare.stop_daemon()
base.start_daemon()
visit_nodes(base, station, base)
base.run_command("confirm")
visit_nodes(base, station, base)
listing = base.run_command("request", "list").stdout
report_verdict("new*" in listing and "old*" not in listing, f"request list: {listing!r}")
