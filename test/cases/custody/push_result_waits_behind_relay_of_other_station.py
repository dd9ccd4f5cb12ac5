#!/usr/bin/env python3
"""The result of a push does not return from a station without pending files through a vehicle that serves another station.

Promise (docs/push.md): `status --fleet` shows each push's result at each node.
Got: the feeder has once met the base, so the carrier does not serve its station, and takes none of its reports.
CONTROL=1: the feeder meets the base again.
"""
from pathlib import Path

from chain_harness import Chain
from custody_harness import IS_CONTROL, check_setup, report_verdict, write_random_file

chain = Chain(station_count=2)
chain.visit_nodes(chain.feeder, chain.station, chain.base)
chain.base.run_command("push", "--fleet", "fleet", "--to", "station", write_random_file("table.csv", 1000))
chain.run_rounds(5)
check_setup(Path("station/inbox/table.csv").exists(), "the station has the file")
if IS_CONTROL:
    chain.visit_nodes(chain.feeder, chain.base)
push_row = chain.base.run_command("status", "--fleet").stdout.strip().splitlines()[-1]
report_verdict("applied" in push_row, f"the base lists {push_row!r}")
