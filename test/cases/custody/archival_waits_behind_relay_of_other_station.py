#!/usr/bin/env python3
"""In a fleet of 70 stations, a station without pending files does not hear that its last file is archived.

Promise (docs/base.md#second-copy): the station frees its second copy after the upload.
Got: the carrier stops serving the feeder's station at each visit of its own, so it never has the archival record.
CONTROL=1: the fleet has two stations.
"""
from pathlib import Path

from chain_harness import LARGE_FLEET_STATION_COUNT, Chain
from custody_harness import IS_CONTROL, MB, WORK_DIRECTORY, check_setup, report_verdict, wait_until, write_random_file

hook = f'delivery_hook = ["timeout", "300", "sh", "-c", "until [ -e {WORK_DIRECTORY}/online ]; do sleep 0.1; done"]'
chain = Chain(2 if IS_CONTROL else LARGE_FLEET_STATION_COUNT, hook)
chain.station.run_command("send", write_random_file("file.bin", MB))
chain.run_rounds(1)
Path("online").touch()
check_setup(wait_until(lambda: any(file.get("archived_at") for file in chain.base.list_files())), "the file is archived")
chain.run_rounds(4)
[file] = chain.station.list_files()
check_setup(file["state"] == "delivered", "the station has the ack")
report_verdict(not file.get("awaits_archive"), f"the station awaits the archival: {file.get('awaits_archive', False)}")
