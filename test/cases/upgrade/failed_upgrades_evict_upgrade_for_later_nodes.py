#!/usr/bin/env python3
"""`init node` gives a later node the programs and upgrades that were pushed to its role (O24).

Steps: the base pushes an upgrade to all relays. Three later upgrades fail their trials, so the base expires their second stages.
Then a relay is enrolled.
Expected: the new relay gets the first upgrade, the newest that was released.
Got: it gets none, because the three expired pushes have evicted it from the fleet directory.
Control: only two upgrades fail.
"""

from push_harness import install_upgrade_hook, wait_for_result, write_upgrade
from upgrade_harness import BINARY_NAME, COURIER, IS_CONTROL, Node, read_file, report_verdict, require_condition, write_file

hook_setting = install_upgrade_hook()
base, truck = Node("base", "base").start_daemon(), Node("truck", "relay", config=hook_setting).start_daemon()
upgrade = write_upgrade(COURIER)
expected_content = upgrade.read_bytes()
assert wait_for_result(base, base.push_files("relay", "--first", "", upgrade)[0], truck)["state"] == "applied"
for number in range(2 if IS_CONTROL else 3):
    stages = base.push_files("relay", write_file(BINARY_NAME, f"#!/bin/sh\nexit {number + 1}\n", 0o755))
    assert len(stages) == 2 and wait_for_result(base, stages[0], truck)["state"] == "failed"

sled = Node("sled", "relay").start_daemon()
sled.visit_nodes(base)
require_condition(lambda: sled.visit_nodes(base) and not any(sled.directory.glob("desired/*.json")), "sled has processed its enrollment")
content = read_file(sled.directory / "inbox" / BINARY_NAME)
report_verdict(content == expected_content, f"upgrade in the new relay's inbox: {content!r}")
