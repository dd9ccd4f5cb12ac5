#!/usr/bin/env python3
"""In a fleet of 70 stations, an ack returns through a vehicle that meets the station's feeder only every two days.

Promise (docs/design.md): the ack frees the station's copy and the relays' pieces.
"""
from chain_harness import LARGE_FLEET_STATION_COUNT, Chain
from custody_harness import HOUR, MB, check_setup, report_verdict, write_random_file

chain = Chain(LARGE_FLEET_STATION_COUNT)
chain.station.run_command("send", write_random_file("file.bin", MB))
chain.run_rounds(1, gap_seconds=8 * HOUR)
check_setup(chain.base.list_delivered_paths() == ["station/file.bin"], "the file is delivered")
chain.visit_nodes(chain.carrier, chain.base, chain.other_station, chain.base, gap_seconds=8 * HOUR)
chain.visit_nodes(chain.feeder, chain.carrier, chain.station)
states = [file["state"] for file in chain.station.list_files()]
report_verdict(states == ["delivered"], f"the station lists the file as {states}")
