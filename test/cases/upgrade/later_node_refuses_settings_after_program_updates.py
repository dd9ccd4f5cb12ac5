#!/usr/bin/env python3
"""`init node` must give a later node the pushed settings and programs (O24, docs/runbook.md#stolen-relay).

Steps: the base pushes lamp.sh to all relays, then settings with a quota and that program as contact_hook, then three updates of
lamp.sh. A relay is then enrolled.
Expected: it applies the settings, like the first relay.
Got: the fleet directory keeps only the last 3 versions of lamp.sh, all newer than the settings. The new relay checks the settings
first, misses the program, and refuses them for good, including the quota.
Control: two updates.
"""

from push_harness import require_applied, wait_for_result
from upgrade_harness import IS_CONTROL, Node, report_verdict, write_file

base, first = Node("base", "base").start_daemon(), Node("truck-1", "relay").start_daemon()
base.push_files("relay", write_file("lamp.sh", "#!/bin/sh\n", 0o755))
settings_push = base.push_settings("relay", 'quota = "1GB"\ncontact_hook = ["inbox/lamp.sh"]')
require_applied(base, settings_push, first)
for version in range(2 if IS_CONTROL else 3):
    base.push_files("relay", write_file("lamp.sh", f"#!/bin/sh\n# update {version}\n", 0o755))

result = wait_for_result(base, settings_push, Node("truck-2", "relay").start_daemon())
report_verdict(result["state"] == "applied", f"result of the settings at the later relay: {result}")
