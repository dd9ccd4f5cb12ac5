"""A base whose [[link]] leads to a station of release 0.4.0 must keep the reserve alone.

Steps: the station has twice as much data as the budget of 200 kB. A relay then carries the rest.
Expected: files leave the reserve of 40 kB, and the acks of the rest arrive over the link.
"""

import scale_harness
from scale_harness import *

BUDGET_BYTES, RESERVE_BYTES, FILE_COUNT = 200_000, 40_000, 40
enter_network_namespace()
link, station = PacketLink(1_000_000, 0.05), Node("station", "station")
scale_harness.BINARY = os.environ["COURIER_0_4_0"]
start_node(station).run_command("send", write_files("data", FILE_COUNT, 10_000))
scale_harness.BINARY = BINARY
config = f'[[link]]\naddress = "{link.get_address(station)}"\nmax_bytes_per_day = {BUDGET_BYTES}\ndial_interval = "1h"'
base = start_node(Node("base", "base", config=config))
require_condition(count_delivered, "a delivery")
require_condition(lambda: "contact ended" in base.read_log(), "the end of the contact")
file_bytes = sum(link.carried_bytes)

relay = Node("truck", "relay")
for peer in (station, base):
    start_node(relay).run_command("connect", get_local_address(peer))
    relay.run_command("wait", "--until", "contact-done", "--timeout", "120s")
    relay.stop_daemon()
base.run_command("connect", link.get_address(station), check=False)
is_acked = wait_until(lambda: station.get_status()["delivered_files"] == FILE_COUNT, 60)
link_bytes = sum(link.carried_bytes)
report_verdict(is_acked and file_bytes <= BUDGET_BYTES - RESERVE_BYTES and link_bytes <= BUDGET_BYTES,
               f"{is_acked=} delivered_count={count_delivered()} {file_bytes=} {link_bytes=}")
