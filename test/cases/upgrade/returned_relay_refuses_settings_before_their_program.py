#!/usr/bin/env python3
"""Each recipient applies its pushes in order, and gets those that it lacks (O21, O24).

Steps: drone is marked lost. The base pushes a hook program to all relays, and then settings that name it. drone returns to the
base while the second push is pending, and the operator marks it active.
Expected: drone ends with the program and the settings.
Got: drone processes the settings first and refuses them for good, because the program is missing. The program arrives afterwards.
Control: drone is not marked.
"""

from push_harness import require_applied, wait_for_result
from upgrade_harness import IS_CONTROL, Node, report_verdict, write_file

base, truck, drone = (Node(name, role).start_daemon() for name, role in (("base", "base"), ("truck", "relay"), ("drone", "relay")))
drone.visit_nodes(base)
if not IS_CONTROL:
    base.run_command("relay", "mark", "drone", "lost")
program_push = base.push_files("relay", write_file("hook.sh", "#!/bin/sh\n", 0o755))[0]
require_applied(base, program_push, truck)
settings_push = base.push_settings("relay", 'inbox_hook = ["inbox/hook.sh"]')

drone.visit_nodes(base)
base.run_command("relay", "mark", "drone", "active")
require_applied(base, program_push, drone)
result = wait_for_result(base, settings_push, drone)
report_verdict(result["state"] == "applied", f"result of the settings: {result}")
