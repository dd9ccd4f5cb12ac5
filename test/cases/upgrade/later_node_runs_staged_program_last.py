#!/usr/bin/env python3
"""Each recipient applies its pushes in order, and `init node` gives a later node its programs (O21, O24).

Steps: the base pushes step-1.sh with `--first truck`, and after its success step-2.sh. The inbox hook executes each script, and
both write the same file. Then a relay is enrolled.
Expected: the new relay runs step-1.sh and then step-2.sh, like the other relays.
Got: it runs step-2.sh at its start and step-1.sh at its first contact. The base lists both as applied.
Control: step-1.sh is pushed without --first.
"""

from push_harness import require_applied
from upgrade_harness import IS_CONTROL, Node, report_verdict, write_file

HOOK_SETTING = """inbox_hook = ["sh", "-c", 'exec "$COURIER_DESTINATION"']"""
scripts = [write_file(f"step-{number}.sh", f"#!/bin/sh\necho {number} >>steps.txt\n", 0o755) for number in (1, 2)]
base = Node("base", "base").start_daemon()
truck, drone = (Node(name, "relay", config=HOOK_SETTING).start_daemon() for name in ("truck", "drone"))
for relay in (truck, drone):
    relay.visit_nodes(base)
stages = base.push_files("relay", *([] if IS_CONTROL else ["--first", "truck"]), scripts[0])
require_applied(base, stages[0], truck)
require_applied(base, stages[-1], drone)
second_push = base.push_files("relay", scripts[1])[0]
for relay in (truck, drone):
    require_applied(base, second_push, relay)

sled = Node("sled", "relay", config=HOOK_SETTING).start_daemon()
for push in (stages[-1], second_push):
    require_applied(base, push, sled)
steps_by_relay = {relay.name: (relay.directory / "steps.txt").read_text().split() for relay in (truck, drone, sled)}
report_verdict(steps_by_relay["sled"] == ["1", "2"], f"order of the scripts: {steps_by_relay}")
