#!/usr/bin/env python3
"""`recover` offers no key and prints `done` at a base whose backup predates the move to a new fleet.

Steps: the base is backed up. The fleet moves to new keys by the runbook. The base is then restored by the runbook, with
`--fleet` and `--name` of the new fleet, as for a refused key. A file is sent, and a relay calls.

Expected: `recover` offers `new-key` (O6), and exits 0 only if the running node needs nothing more (O7).
Got: it ignores that `--fleet` is another fleet. No contact succeeds, and the node raises no `key_refused`.
CONTROL=1: the backup is taken after the move.
"""
import shutil

from operator_harness import IS_CONTROL, WORK_DIRECTORY, Node, generate_content, report_verdict, run_courier, wait_until

config = f'output_directory = "{WORK_DIRECTORY}/archive/incoming"\nwork_directory = "{WORK_DIRECTORY}/archive/courier"\n'
base, station, truck = Node("base", "base", config), Node("station", "station", is_started=False), Node("truck", "relay", is_started=False)
base.run_command("backup", "old-backup")
base.stop_daemon()
run_courier("init", "fleet", "new-fleet")
for node in (base, station, truck):
    (node.directory / "identity.pem").unlink()
    shutil.rmtree(node.directory / "store/gossip", ignore_errors=True)
    run_courier("init", "node", node.directory, "--fleet", "new-fleet", "--name", node.name, "--role", node.role)
    node.start_daemon()
truck.visit_nodes(base)
base.run_command("backup", "new-backup")
flags = ["--fleet", "new-fleet", "--name", "base", "--approve", "new-key"]
base.restore_backup("new-backup" if IS_CONTROL else "old-backup", *flags)
station.send_file("trace", generate_content())
truck.visit_nodes(station, base, base)
base.run_command("connect", f"127.0.0.1:{truck.port}", check=False)
exit_code = base.run_recover(*flags).returncode
is_delivered = wait_until((WORK_DIRECTORY / "archive/incoming/station/trace").exists, 3)
report_verdict(is_delivered or exit_code != 0, f"recover exits {exit_code}; delivered: {is_delivered}; warnings: {base.list_warnings()}")
