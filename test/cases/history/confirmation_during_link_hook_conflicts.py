#!/usr/bin/env python3
"""A version that is confirmed during the run of a link hook for its predecessor never gets its path (C23, K22, K23).

Steps: the station gets an interim store, which delivers version 2. The hook leaves a symbolic link, and is still running. The station returns
to its first store, whose version 3 is unconfirmed. The station's order of its runs arrives, and the hook then succeeds.
CONTROL=1 ends the run before the order arrives.
Expected: version 3 waits for the run, takes the path and is uploaded as current.
"""

import shutil

from fleet_harness import WORK, Node, check_setup, finish, wait_until
from history_harness import HOOK_SCRIPT, IS_CONTROL, UPLINK, create_hook_config, get_file, list_uploads, send_file, stop_node


def has_arrived(file_id: str) -> bool:
    return get_file(base, file_id).get("state") == "delivered" or "version_unconfirmed" in base.list_warnings()


def deliver_version(relay: Node, content: bytes) -> str:
    file_id = send_file(station, "table.dat", content)
    check_setup(wait_until(lambda: relay.visit_nodes(station, base) and has_arrived(file_id)), "no delivery")
    return file_id


config = create_hook_config("move")
(WORK / "hook.sh").write_text(HOOK_SCRIPT + 'ln -s "$1/$COURIER_SHA256" "$COURIER_DESTINATION"; while [ -e "$1/pause" ]; do touch "$1/waiting"; sleep 0.2; done\n')
base, station, truck, drone = Node("base", "base", config), Node("ridge", "station"), Node("truck", "relay"), Node("drone", "relay")
store_directory, first_store_directory = station.directory / "store", WORK / "first-store"
drone.visit_nodes(base)
truck.visit_nodes(base)
first_id = deliver_version(drone, b"version 1")
check_setup(wait_until(lambda: get_file(base, first_id).get("archived_at")), "version 1 was not archived")
stop_node(station)
store_directory.rename(first_store_directory)
station.run_client("recover", "--approve", "new-store")
station.start()
(UPLINK / "pause").touch()
deliver_version(truck, b"version 2")
check_setup(wait_until((UPLINK / "waiting").exists), "the hook wrote no stub")
stop_node(station)
shutil.rmtree(store_directory)
first_store_directory.rename(store_directory)
station.run_client("recover")
station.start()
newest_id = deliver_version(drone, b"version 3")
if IS_CONTROL:
    (UPLINK / "pause").unlink()
truck.visit_nodes(station, base, station, base)
wait_until(lambda: "version_unconfirmed" not in base.list_warnings(), 5)
(UPLINK / "pause").unlink(missing_ok=True)
check_setup(wait_until(lambda: get_file(base, newest_id).get("archived_at")), "version 3 was not archived")
uploads = [(row["id"], row["is_current"]) for row in list_uploads()]
finish((newest_id, "true") in uploads, f"uploads: {uploads}; reason: {get_file(base, newest_id).get('reason')}; warnings: {base.list_warnings()}")
