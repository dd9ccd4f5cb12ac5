#!/usr/bin/env python3
"""`init node` must give a later node the pushed settings and programs, also if a program was pushed with --first (O21, O24).

Steps: the base pushes lamp.sh to all relays with --first, and then settings that make it the contact_hook. Both are applied.
A relay is then enrolled.
Expected: it applies the settings, like the other relays.
Got: it holds the program until its first contact, checks the settings before that, and refuses them for good.
Control: the program is pushed without --first.
"""

from push_harness import require_applied, wait_for_result
from upgrade_harness import IS_CONTROL, Node, report_verdict, write_file

base, first, second = (Node(name, role).start_daemon() for name, role in (("base", "base"), ("truck-1", "relay"), ("truck-2", "relay")))
stages = base.push_files("relay", *(() if IS_CONTROL else ("--first", "truck-1")), write_file("lamp.sh", "#!/bin/sh\n", 0o755))
require_applied(base, stages[0], first)
settings_push = base.push_settings("relay", 'contact_hook = ["inbox/lamp.sh"]')
require_applied(base, settings_push, second)

result = wait_for_result(base, settings_push, Node("truck-3", "relay").start_daemon())
report_verdict(result["state"] == "applied", f"result of the settings at the later relay: {result}")
