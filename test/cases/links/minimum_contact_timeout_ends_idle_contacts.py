#!/usr/bin/env python3
"""A relay has the smallest valid `contact_timeout`, 1 s, and its station has the default. Their link is perfect.

Expected (C18, K38): the contact stays open and `done`.
Got: it ends with "i/o timeout". The station sends a heartbeat only after more than 1 s, which it derives from its own timeout.
CONTROL=1: both nodes have 1 s.
"""

from links_harness import *

SETTING = 'contact_timeout = "1s"'
relay, station = Node("truck", "relay", config=SETTING), Node("volcano", "station", config=SETTING if IS_CONTROL else "")
relay.cli("connect", f"127.0.0.1:{station.port}")
time.sleep(12)
ended = [line for line in relay.log().splitlines() if "contact ended" in line]
verdict(not ended, f"status: {relay.cli('status', '--brief').stdout.strip()}; {ended}")
