#!/usr/bin/env python3
"""A restored station catches up from a relay that knew it, and a contact may be cut at any byte (O6, C12).

Steps: a truck that has not yet met the base meets a station, which is then restored. Their next contact is cut during the payload,
after all records were exchanged. Three complete contacts follow.
Got: `store_behind` stays, and `recover` exits 1 and asks for "a relay that knew this station".
Cause: Contact.peerKnewEarlierStore is derived from each hello. The cut contact has given the truck the new epoch, so
isPeerInformed is false until the truck has a known path to the base.
Control: the first contact is not cut.
"""

import os
import shutil

from custody_harness import IS_CONTROL, MB, Node, check_setup, report_verdict, run_contact, write_random_file

station, truck = Node("ridge", "station"), Node("truck", "relay")
run_contact(truck, station)
station.stop_daemon()
os.rename("ridge", "backup")
shutil.copytree("backup", "ridge")
station.run_command("recover")
station.start_daemon()
station.run_command("send", write_random_file("trace", 2 * MB))
link = run_contact(truck, station, cut_after_bytes=None if IS_CONTROL else MB)
check_setup(link.total_bytes >= MB, "the contact carried no payload")
for _ in range(3):
    check_setup(not run_contact(truck, station).has_timed_out, "the contact is not done")
recovery = station.run_command("recover", check=False)
report_verdict(recovery.returncode == 0, f"warnings: {station.list_warnings()}; recover exits {recovery.returncode}: {recovery.stdout!r}")
