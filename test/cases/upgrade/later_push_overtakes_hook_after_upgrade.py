#!/usr/bin/env python3
"""Later pushes must wait until the inbox hook "has run once for each file" (docs/push.md#files), also if the push has a binary.

Steps: one push has the courier binary and lamp.sh, which the inbox hook installs as NODE/lamp.sh. The next push makes that program
the contact_hook. Both arrive in one contact.
Expected: the hook runs for both files, and then the settings are applied.
Got: the hook for lamp.sh is skipped during the binary's trial, but the attempt is recorded as complete. After the trial the settings
are checked before that hook has ended, and are refused for good.
Control: lamp.sh comes before the binary in the push.
"""

from push_harness import wait_for_result, write_upgrade
from upgrade_harness import COURIER, IS_CONTROL, PACKAGING_DIRECTORY, Node, report_verdict, write_file

hook = write_file("hook.sh", f"""#!/bin/sh
case $COURIER_PATH in
*lamp.sh) sleep 3 && cp "$COURIER_DESTINATION" lamp.sh ;; # an installation that takes 3 s
*) exec sh "{PACKAGING_DIRECTORY}/upgrade-hook.sh" ;;
esac
""", 0o755)
base, truck = Node("base", "base").start_daemon(), Node("truck", "relay", config=f'inbox_hook = ["{hook}"]').start_daemon()
paths = [write_upgrade(COURIER), write_file("a-lamp.sh" if IS_CONTROL else "lamp.sh", "#!/bin/sh\n", 0o755)]
base.push_files("truck", *sorted(paths))
result = wait_for_result(base, base.push_settings("truck", 'contact_hook = ["./lamp.sh"]'), truck)
report_verdict(result["state"] == "applied", f"result of the settings: {result}")
