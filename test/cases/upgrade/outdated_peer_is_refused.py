#!/usr/bin/env python3
"""A peer older than release 0.4.0 is refused with the reason in both logs, and keeps its pieces for its upgrade.

Steps: a station and a relay of each old release move a file to the relay. That relay meets the base twice, and the station twice a
current relay. The old relay is then upgraded, to 0.4.0 or to this build.
Expected: no payload crosses a refused contact, both sides name 0.4.0, and the upgraded relay delivers the file and ends the warning.
Control: the same.
"""

import os

from push_harness import COURIER_0_3_0
from upgrade_harness import COURIER, COURIER_0_1_0, COURIER_0_2_0, COURIER_0_4_0, Node, read_file, report_verdict, wait_until, write_file

base, van = Node("base", "base").start_daemon(), Node("van", "relay").start_daemon()
for index, (old_binary, new_binary) in enumerate(((COURIER_0_1_0, COURIER), (COURIER_0_2_0, COURIER_0_4_0), (COURIER_0_3_0, COURIER))):
    station, truck = (Node(f"{role}-{index}", role).start_daemon(binary=old_binary) for role in ("station", "relay"))
    content = os.urandom(300_000)
    station.run_command("send", write_file("trace.bin", content))
    truck.visit_nodes(station)
    destination = base.directory / f"delivered/{station.name}/trace.bin"
    were_refused = [not dialer.visit_nodes(peer) for dialer, peer in ((truck, base), (base, truck), (van, station), (station, van))]
    checks = {
        "each contact is refused": all(were_refused),
        "no payload has moved": not destination.exists() and not van.list_files(),
        "the new nodes warn": all(wait_until(lambda: "peer_outdated" in node.list_warnings(), 20) for node in (base, van)),
        "the base logs the reason": "expected 0.4.0 or later" in base.read_log(),
        "the old nodes log the reason": all("upgrade this node to release 0.4.0" in node.read_log() for node in (truck, station)),
    }
    truck.restart_daemon(new_binary)
    checks["the upgraded relay delivers"] = truck.visit_nodes(base) and read_file(destination) == content
    checks["the warning ends"] = "peer_outdated" not in base.list_warnings()
    if failed_checks := [name for name, has_passed in checks.items() if not has_passed]:
        report_verdict(False, f"release 0.{index + 1}.0 fails the checks {failed_checks}")
report_verdict(True, "releases 0.1.0 to 0.3.0 are refused, and deliver after their upgrade")
