#!/usr/bin/env python3
"""A relay connects to the station over a full-duplex link of 9.6 kbit/s that is never down. A file of 30 kB waits.
The link loses one packet of the payload.

Expected (C12, C18): TCP repairs the loss, and the relay gets the file. Only 10 s of silence end a contact.
Got: the relay ends the contact with "i/o timeout" while packets arrive all the time, and
discards all that it has received of the block. With 1% loss, no block of 256 KiB arrived in 5 minutes.
CONTROL=1: no packet is lost.
"""

import re

from links_harness import *
from radio_harness import LOCAL_ADDRESS, REMOTE_ADDRESS, Radio, enter_network_namespace

MIN_FULL_PACKET_BYTES = 1300  # On a slow link, a packet has one fragment of a block.

enter_network_namespace()
station = Node("volcano", "station", start=False).start("--listen", f"{LOCAL_ADDRESS}:7420")
relay = Node("truck", "relay", start=False)
station.send(write_file("trace.bin", 30_000))
full_packet_count = 0
arrival_times: list[float] = []


def is_lost(is_from_server: bool, size_bytes: int) -> bool:
    global full_packet_count
    if is_from_server and size_bytes >= MIN_FULL_PACKET_BYTES:
        full_packet_count += 1
        if full_packet_count == 6 and not IS_CONTROL:
            return True
    if is_from_server and full_packet_count >= 6:
        arrival_times.append(time.monotonic())
    return False


radio = Radio(7420, 9600, 100, is_lost)
relay.start()
relay.cli("connect", f"{REMOTE_ADDRESS}:7420")
require_condition(lambda: "contact ended" in relay.log() or relay.status()["pending_files"] == 1, "the transfer did not end", 55)
max_gap_seconds = max(later - earlier for earlier, later in zip(arrival_times, arrival_times[1:]))
if max_gap_seconds >= 10:
    raise RuntimeError(f"setup failed: the link was silent for {max_gap_seconds:.1f} s")
reasons = re.findall(r"contact ended.*reason=(.*)", relay.log())
verdict(not reasons, f"lost packets: {radio.lost_count}; longest silence: {max_gap_seconds:.1f} s; carried: {radio.carried_bytes} bytes; "
        f"the relay keeps {relay.status()['used_bytes']} bytes; contact ended: {reasons}")
