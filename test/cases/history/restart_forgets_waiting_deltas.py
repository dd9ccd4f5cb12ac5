#!/usr/bin/env python3
"""`recover` never gives up a delta whose predecessor is lost, if the station restarts between each contact and the command (O6, O7, C21).

Steps: a drone takes a file, and a truck takes only its delta. The drone's disk and the station's store are lost. After each round trip the
station is switched off and on, as it is overnight, and the operator repeats `recover --approve expire`. CONTROL=1 has no restarts.
Expected: `recover` expires both versions and exits 0. It says that this takes two rounds.
Got: the delta "may still arrive" after every round, and the relays keep its pieces.
Cause: finishPieceQuery keeps the base's statement in pieceQueryState.waiting, which is not saved, and changes the token, which is.
After a restart the base's report has an obsolete token, so ListRecoverability knows of no waiting delta.
"""

import os
import time

from fleet_harness import Node, check_setup, finish
from history_harness import IS_CONTROL, get_file, run_round_trips, send_file, stop_node, wipe_store

base, station = Node("base", "base"), Node("ridge", "station")
drone, truck = Node("drone", "relay"), Node("truck", "relay", quota="2MB")
for relay in (drone, truck):
    relay.visit_nodes(base, station, base)
content = os.urandom(3_000_000)
send_file(station, "trace.dat", content)
delta_id = send_file(station, "trace.dat", content + os.urandom(5000))
drone.visit_nodes(station)
truck.visit_nodes(station)
check_setup(get_file(truck, delta_id).get("piece_count"), "the truck has no piece of the second version")
wipe_store(drone)
wipe_store(station)
for _ in range(8):
    drone.visit_nodes(station, base, station)
    run_round_trips(truck, station, base)
    time.sleep(1.5)  # The station ends an answered query within a second.
    if not IS_CONTROL:
        stop_node(station)
        station.start()
    result = station.run_client("recover", "--approve", "expire", check=False)
    if result.returncode == 0:
        break
print(result.stdout.decode())
base_code = base.run_client("recover", check=False).returncode
finish(result.returncode == 0, f"recover exits {result.returncode} at the station and {base_code} at the base; "
       f"the second version is {get_file(base, delta_id).get('state')} at the base")
