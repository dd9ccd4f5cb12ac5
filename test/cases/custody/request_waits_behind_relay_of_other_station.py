#!/usr/bin/env python3
"""A request does not reach a station without pending files through a vehicle that serves another station.

Promise (docs/base.md#ask-for-a-file): relays carry the request to the station.
Got: the carrier stops serving the feeder's station at each visit of its own, so it never has the request.
CONTROL=1: the carrier goes from the feeder to the base and back.
"""
from chain_harness import Chain
from custody_harness import IS_CONTROL, MB, check_setup, report_verdict, wait_until, write_random_file

chain = Chain(station_count=2)
chain.station.run_command("send", write_random_file("file.bin", MB))
chain.run_rounds(3)
check_setup([file["state"] for file in chain.station.list_files()] == ["delivered"], "the station has the ack")
chain.base.run_command("request", "resend", "station/file.bin")
if IS_CONTROL:
    chain.visit_nodes(chain.carrier, chain.feeder, chain.base, chain.feeder)
chain.run_rounds(3)
is_answered = wait_until(lambda: len(chain.station.list_files()) == 2, 5)
report_verdict(is_answered, f"the station has accepted the file again: {is_answered}")
