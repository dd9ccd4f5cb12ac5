#!/usr/bin/env python3
"""In a fleet of 70 stations, a relay that has served another station takes delivered files on its first visit.

Promise (docs/runbook.md#long-blackout): a contact with the base loads the newest acks.
Got: it loads only those of the relay's earlier station. The ack arrives with the second visit.
CONTROL=1: the fleet has two stations.
"""
from chain_harness import LARGE_FLEET_STATION_COUNT, Chain
from custody_harness import IS_CONTROL, MB, check_setup, report_verdict, write_random_file

chain = Chain(2 if IS_CONTROL else LARGE_FLEET_STATION_COUNT)
chain.station.run_command("send", write_random_file("file.bin", MB))
chain.visit_nodes(chain.feeder, chain.station, chain.base)
check_setup(chain.base.list_delivered_paths() == ["station/file.bin"], "the file is delivered")
chain.visit_nodes(chain.carrier, chain.base, chain.station)
states = [file["state"] for file in chain.station.list_files()]
report_verdict(states == ["delivered"], f"after the first visit the station lists the file as {states}")
