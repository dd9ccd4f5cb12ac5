#!/usr/bin/env python3
"""A base that has taken over from one with another name confirms a standing pattern, and then ignores it.

Promise (docs/base.md#ask-for-a-file): a standing pattern covers future files until it is cancelled.
Steps: the first base has the pattern old*. It fails, and a spare with another name, enrolled from a backup of the fleet directory,
takes over. The operator adds the pattern new* and cancels old*.
Got: both commands exit 0, but `request list` still has only old*.
Cause: custody.findBaseRequest returns the hint of the first author that has one, even if a takeover has replaced that base.
CONTROL=1 gives the first base no pattern.
"""

import shutil

from uplink_harness import IS_CONTROL, Node, link_harness, report_verdict, visit_nodes

station, relay = Node("station", "station"), Node("relay", "relay")
shutil.copytree("fleet", "fleet-backup")
base = Node("base", "base")
visit_nodes(relay, base, station, base)
if not IS_CONTROL:
    base.cli("request", "expedite", "--standing", "old*")
visit_nodes(relay, base, station)
base.stop()
link_harness.cli("init", "node", "spare", "--fleet", "fleet-backup", "--name", "spare", "--role", "base")
spare = Node("spare", "base", enroll=False)
visit_nodes(relay, spare, station, spare, station, spare)
spare.cli("confirm")
spare.cli("request", "expedite", "--standing", "new*")
if not IS_CONTROL:
    spare.cli("request", "cancel", "old*")
visit_nodes(relay, spare, station, spare)
listing = spare.cli("request", "list").stdout
report_verdict("new*" in listing and "old*" not in listing, f"request list: {listing!r}")
