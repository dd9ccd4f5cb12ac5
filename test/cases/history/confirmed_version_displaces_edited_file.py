#!/usr/bin/env python3
"""A base that was never restored moves a user's edited file away when a station's order of runs confirms a version (C25).

Steps: the station gets an interim store, which delivers version 2. A user edits that file at the base. The station returns to its
first store, whose version 3 is unconfirmed. The station's order of its runs then arrives.
CONTROL=1 lets the order arrive with version 3.
Expected: the edited file stays, and version 3 goes to versions/ with the warning path_conflict.
"""

import shutil

from fleet_harness import WORK, Node, check_setup, finish, wait_until
from history_harness import IS_CONTROL, get_file, send_file, stop_node

EDITED_CONTENT = b"version 2 with notes"


def has_arrived(file_id: str) -> bool:
    return get_file(base, file_id).get("state") == "delivered" or "version_unconfirmed" in base.list_warnings()


def deliver_version(relay: Node, content: bytes) -> str:
    file_id = send_file(station, "table.dat", content)
    check_setup(wait_until(lambda: relay.visit_nodes(station, base) and has_arrived(file_id)), "no delivery")
    return file_id


base, station, truck, drone = Node("base", "base"), Node("ridge", "station"), Node("truck", "relay"), Node("drone", "relay")
store_directory, first_store_directory = station.directory / "store", WORK / "first-store"
drone.visit_nodes(base)
truck.visit_nodes(base)
deliver_version(drone, b"version 1")
stop_node(station)
store_directory.rename(first_store_directory)
station.run_client("recover", "--approve", "new-store")
station.start()
deliver_version(truck, b"version 2")
destination = base.directory / "delivered/ridge/table.dat"
destination.write_bytes(EDITED_CONTENT)
stop_node(station)
shutil.rmtree(store_directory)
first_store_directory.rename(store_directory)
station.run_client("recover")
station.start()
if IS_CONTROL:
    truck.visit_nodes(station, base)
deliver_version(drone, b"version 3")
truck.visit_nodes(station, base, station, base)
check_setup(wait_until(lambda: "version_unconfirmed" not in base.list_warnings()), "version 3 stays unconfirmed")
content, version_names = destination.read_bytes(), sorted(path.name for path in (base.directory / "versions/ridge").iterdir())
finish(content == EDITED_CONTENT, f"the path has {content!r}; versions/ has {version_names}; warnings: {base.list_warnings()}")
