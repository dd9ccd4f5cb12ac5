#!/usr/bin/env python3
"""`status --fleet` shows each push's result at each node, and `abandoned` means that the node lacks the push (O29; docs/push.md).

Steps: a relay applies a push of a password, and the base lists it as applied. The relay is stolen and revoked. docs/security.md
tells the operator to change any secret that was pushed to it.
Expected: the base does not state that the relay lacks the password.
Got: the result changes from applied to abandoned.
Control: the relay is marked lost instead.
"""

from push_harness import require_applied
from upgrade_harness import FLEET_DIRECTORY, IS_CONTROL, Node, report_verdict, write_file

base, truck = Node("base", "base").start_daemon(), Node("truck", "relay").start_daemon()
push = base.push_files("truck", write_file("password.txt", "example", 0o600))[0]
require_applied(base, push, truck)
if IS_CONTROL:
    base.run_command("relay", "mark", "truck", "lost")
else:
    base.run_command("revoke", "truck", "--fleet", FLEET_DIRECTORY)
result = base.get_push_result(push, truck)
report_verdict(result["state"] != "abandoned", f"result: {result}; the relay has the file={(truck.directory / 'inbox/password.txt').exists()}")
