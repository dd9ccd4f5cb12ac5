#!/usr/bin/env python3
"""A later relay must get the pushed settings (O24), and dial the `peers` that they name (C18).

Steps: the radios pass no multicast, so the base pushes its address as `peers`. The base later gets another address, and pushes that.
Both pushes are applied. A relay is then enrolled, as in docs/runbook.md#stolen-relay, and started beside the base.
Expected: it dials the current address.
Got: it replays the first push as a trial, which needs a contact that the obsolete address cannot give. The second push waits for
the rollback, so the relay meets no node until the trial's timeout.
Control: the first push is expired before the enrollment.
"""

import re

from push_harness import require_applied
from upgrade_harness import FLEET_DIRECTORY, IS_CONTROL, Node, read_file, report_verdict, wait_until

base, first = Node("base", "base").start_daemon(), Node("truck-1", "relay").start_daemon()
old_push = base.push_settings("relay", f'peers = ["{base.get_status()["listen_address"]}"]')
require_applied(base, old_push, first)
base.stop_daemon()
base.start_daemon()
require_applied(base, base.push_settings("relay", f'peers = ["{base.get_status()["listen_address"]}"]'), first)
first.stop_daemon()
if IS_CONTROL:
    base.run_command("expire", "--fleet", FLEET_DIRECTORY, old_push["id"])

later = Node("truck-2", "relay").start_daemon()
has_contact = wait_until(lambda: later.get_status().get("contacts"))
timeouts = re.findall(rb'"remaining_ns":(\d+)', read_file(later.directory / "push.state") or b"")
report_verdict(has_contact, f"the later relay has a contact: {has_contact}; days left in its trial: {[int(value) / 86400e9 for value in timeouts[:1]]}")
