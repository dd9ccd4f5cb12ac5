#!/usr/bin/env python3
"""A relay that is enrolled with the newest package is downgraded to the release that was once pushed (O27, U1).

Steps: the fleet is upgraded to 0.3.0 by docs/runbook.md#fleet-upgrade. Later the base and the relay get the newest release by
package (docs/deployment.md#upgrade). A new relay gets that package too, and is enrolled.
Expected: it runs the newest release, like the rest of the fleet.
Got: `init node` signs the old upgrade for it without a message. It tries 0.3.0, keeps it, and `status --fleet` shows `applied`.
Control: the operator expires the old upgrade before the enrollment.
"""

from pathlib import Path

from push_harness import COURIER_0_3_0, get_running_binary, install_upgrade_hook, require_applied, write_upgrade
from upgrade_harness import COURIER, FLEET_DIRECTORY, IS_CONTROL, Node, report_verdict, write_file

base, first = (Node(name, role, binary=COURIER_0_3_0).start_daemon() for name, role in (("base", "base"), ("truck-1", "relay")))
require_applied(base, base.push_settings("all", install_upgrade_hook()), first)
stages = base.push_files("all", write_upgrade(COURIER_0_3_0))
require_applied(base, stages[0], first)
base.restart_daemon(COURIER)
first.stop_daemon()
if IS_CONTROL:
    base.run_command("expire", "--fleet", FLEET_DIRECTORY, stages[-1]["id"])

later = Node("truck-2", "relay").start_daemon()
# A node applies its pushes in order, so this result follows those of the enrollment.
require_applied(base, base.push_files("truck-2", write_file("marker", "content"))[0], later)
binary = get_running_binary(later)
runs_old_release = binary.read_bytes() == Path(COURIER_0_3_0).read_bytes()
report_verdict(not runs_old_release, f"the new relay runs 0.3.0: {runs_old_release}; {base.get_push_result(stages[-1], later)}")
