#!/usr/bin/env python3
"""A later relay must dial the newest pushed `peers`, also if an obsolete push has other keys that need a contact (O24, C18).

Steps: the base pushes its address as `peers`, with discovery = false. It later pushes another address. A relay is then enrolled.
Expected: it dials the current address.
Got: the trial of the first push waits a day for a contact.
Control: the first push is expired before the enrollment.
"""

import re

from push_harness import require_applied
from upgrade_harness import FLEET_DIRECTORY, IS_CONTROL, Node, read_file, report_verdict, wait_until

base, first = Node("base", "base").start_daemon(), Node("truck-1", "relay").start_daemon()
old_push = base.push_settings("relay", f'discovery = false\npeers = ["{base.get_status()["listen_address"]}"]')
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
