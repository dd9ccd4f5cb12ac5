#!/usr/bin/env python3
"""`wait --until contact-done` and `status --brief` say done only if nothing more is worth sending (K38, K41).

Steps: a depot relay receives a push from the base over a link of 1 MB/s. A truck is connected to the depot meanwhile. Once the
depot has the whole push, the truck waits for contact-done, drives to the station, and has a complete contact there.
Expected: the station has the pushed file.
Got: the truck's contact is done although it has only the first pieces, so the trip delivers nothing.
Control: the truck connects after the depot has the whole push.
"""

import os

from link_harness import MB, Link, Node, make, meet, verdict

IS_CONTROL = os.environ.get("CONTROL") == "1"
base, depot, truck, station = Node("base", "base"), Node("depot", "relay"), Node("truck", "relay"), Node("ridge", "station")
base.cli("push", "--fleet", "fleet", "--to", "ridge", make("firmware.bin", 2 * MB))
truck_link = None if IS_CONTROL else Link(truck, depot)
assert meet(depot, base, rate=MB).done
truck_link = truck_link or Link(truck, depot)
truck.cli("wait", "--until", "contact-done", "--timeout", "120s")
assert truck_link.wait()
brief_status = truck.cli("status", "--brief").stdout.strip()
truck_link.close()
assert meet(truck, station).done
has_file = os.path.exists("ridge/inbox/firmware.bin")
verdict(has_file, f"station has the file={has_file}; the truck said {brief_status!r} after {truck_link.bytes} link bytes of a push of {2 * MB}")
