"""At shutdown a contact_hook that takes 3 of its 10 s is killed, so the lamp keeps showing "done". CONTROL=1 uses a fast hook."""

from clients_harness import IS_CONTROL
from node_harness import WORK_DIRECTORY, Node, report_verdict, require_condition, wait_until

hook_path, state_path = WORK_DIRECTORY / "hook.sh", WORK_DIRECTORY / "state"
hook_path.write_text(f'#!/bin/sh\nsleep {0 if IS_CONTROL else 3}\nprintf %s "$COURIER_CONTACT_STATE" >{state_path}\n')
hook_path.chmod(0o755)
state_path.touch()
station = Node("station", "station").start_daemon()
relay = Node("relay", "relay", config=f'contact_hook = ["{hook_path}"]').start_daemon(station)
require_condition(lambda: state_path.read_text() == "done", "the hook's state done")
relay.stop_daemon()
is_reset = wait_until(lambda: state_path.read_text() == "no-contact", 11)
report_verdict(is_reset, f"the hook's last state after the shutdown is {state_path.read_text()!r}")
