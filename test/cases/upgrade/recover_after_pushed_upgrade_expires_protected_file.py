#!/usr/bin/env python3
"""After docs/runbook.md#fleet-upgrade, only `courier run` is upgraded. The old `courier recover` destroys a protected file (U6, O6, C11).

Steps: a station with the package of 0.3.0 gets the new binary by a push, which ends as `applied`. Three relays take a file, which
becomes `protected`. The station loses its store. The operator follows docs/runbook.md#recover-a-node with the station's `courier`.
Expected: `recover` counts the pieces and expires nothing, or refuses to run. The file is delivered.
Got: the installed 0.3.0 command lists the file as lost, the upgraded daemon expires it, and the relays delete the last copies.
Control: the operator runs NODE/bin/VERSION/courier instead, which no document mentions as a command.
"""

import os
import shutil

from push_harness import COURIER_0_3_0, install_upgrade_hook, require_applied, write_upgrade
from upgrade_harness import COURIER, COURIER_0_4_0, IS_CONTROL, Node, read_file, report_verdict, require_condition, run_courier, write_file

base = Node("base", "base").start_daemon()
station = Node("ridge", "station", config=install_upgrade_hook(), binary=COURIER_0_3_0).start_daemon()
drone = Node("drone", "relay", binary=COURIER_0_4_0).start_daemon()
require_applied(base, base.push_files("ridge", write_upgrade(COURIER))[0], station, drone)
drone.restart_daemon(COURIER)
command = str(next(station.directory.glob("bin/*/courier"))) if IS_CONTROL else COURIER_0_3_0

trucks = [Node(name, "relay").start_daemon() for name in ("truck-1", "truck-2", "truck-3")]
for truck in trucks:
    truck.visit_nodes(base, station, base)
expected = os.urandom(100_000)
source = write_file("trace", expected)
station.run_command("send", source)
source.unlink()
for truck in trucks:
    truck.visit_nodes(station)
require_condition(lambda: station.list_files()[0]["state"] == "protected", "the file is protected")

station.stop_daemon()
shutil.rmtree(station.directory / "store")
run_courier("recover", "-d", station.directory, "--approve", "new-store", binary=command)
station.start_daemon()
for truck in trucks:
    truck.visit_nodes(station)
drone.visit_nodes(station, base, station)
print(run_courier("recover", "-d", station.directory, "--approve", "expire", binary=command, check=False).stdout)
for truck in trucks:
    truck.visit_nodes(station, base)
is_delivered = read_file(base.directory / "delivered/ridge/trace") == expected
report_verdict(is_delivered, f"the protected file is delivered: {is_delivered}; states at the base: {[file['state'] for file in base.list_files()]}")
