#!/usr/bin/env python3
"""After the loss of a station's store, `recover` never finishes if a complete delta has lost its predecessor (O6, O7, C21, K41).

Steps: send a file, and let a drone take it. Append to the file and send it again, which stores a small delta. A truck that has
no room for the first version takes the delta. The drone's disk and the station's store are lost. Follow the runbook: repeat
`recover --approve expire` after each round trip. CONTROL=1 gives the second version unrelated content, so it is no delta.
Expected: `recover` reports both versions as lost, expires them, and exits 0.
Got: it says for good that the delta "may still arrive (other nodes have enough pieces)", and exits 1. The base's `recover`, to
which it refers, prints `done`. The relays and the base keep the pieces, and `wait --until delivered` never succeeds.
Cause: station.ListRecoverability counts only the pieces of the delta itself. The base does not report it as unusable, because
dependencyIndex.isPreviousExpected waits for a replacement of the predecessor, which a new store cannot supply.
"""

import os

from fleet_harness import Node, check_setup, finish
from history_harness import IS_CONTROL, get_file, run_round_trips, send_file, wipe_store

base, station = Node("base", "base"), Node("ridge", "station")
drone, truck = Node("drone", "relay"), Node("truck", "relay", quota="2MB")
for relay in (drone, truck):
    relay.visit_nodes(base, station, base)
content = os.urandom(3_000_000)
send_file(station, "trace.dat", content)
delta_id = send_file(station, "trace.dat", os.urandom(5000) if IS_CONTROL else content + os.urandom(5000))
drone.visit_nodes(station)
truck.visit_nodes(station)
check_setup(get_file(truck, delta_id).get("piece_count"), "the truck has no piece of the second version")
wipe_store(drone)
wipe_store(station)
for _ in range(10):
    drone.visit_nodes(station, base, station)
    run_round_trips(truck, station, base)
    result = station.run_client("recover", "--approve", "expire", check=False)
    if result.returncode == 0:
        break
print(result.stdout.decode())
base_code = base.run_client("recover", check=False).returncode
finish(result.returncode == 0, f"recover exits {result.returncode} at the station and {base_code} at the base; "
       f"the second version is {get_file(base, delta_id).get('state')} at the base")
