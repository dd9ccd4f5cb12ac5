#!/usr/bin/env python3
"""A restored station must not answer `wait --until delivered` from its old store (C5, O7).

Steps: ridge is backed up and then accepts a file, which the base lists but cannot rebuild. Ridge is restored. A drone that has
served only another station calls at the base and then at ridge.
Got: `recover` says "needs no further recovery" and `wait --until delivered` exits 0, although the file is lost.
Cause: Contact.isPeerInformed accepts any peer that has a hint of the station and a path to the base. The base gives such a relay
the station's profile, but Ledger.isFeedUseful withholds its catalogue.
Control: ridge's own truck makes those calls.
"""

import shutil

from custody_harness import IS_CONTROL, Node, check_setup, report_verdict, run_contact, wait_until, write_random_file


def visit_nodes(relay: Node, *peers: Node) -> None:
    for peer in peers:
        check_setup(not run_contact(relay, peer).has_timed_out, f"the contact with {peer.name} is not done")


base, station, other_station = Node("base", "base"), Node("ridge", "station"), Node("valley", "station")
truck, drone = Node("truck", "relay", config='quota = "1MB"'), Node("drone", "relay")
visit_nodes(drone, other_station)
station.stop_daemon()
shutil.copytree("ridge", "backup")
station.start_daemon()
station.run_command("send", write_random_file("trace", 5_000_000))
check_setup(wait_until(lambda: visit_nodes(truck, station, base) or base.list_files("trace")), "the base does not list the file")
station.stop_daemon()
shutil.rmtree("ridge")
shutil.copytree("backup", "ridge")
station.run_command("recover")
station.start_daemon()
visit_nodes(truck if IS_CONTROL else drone, base, station)
recovery = station.run_command("recover", check=False)
waiting = station.run_command("wait", "--until", "delivered", "--timeout", "2s", check=False)
check_setup(not base.list_delivered_paths(), "the file was delivered")
report_verdict(recovery.returncode != 0 and waiting.returncode != 0,
               f"wait exits {waiting.returncode}; recover exits {recovery.returncode}: {recovery.stdout!r}")
