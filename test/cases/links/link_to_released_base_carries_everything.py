"""A station must keep the limits of its [[link]] alone if the base is of release 0.4.0.

Steps: the station has an urgent file that fits the budget, one that does not, and a bulk file.
Expected: only the first is delivered, and its ack arrives.
"""

import scale_harness
from scale_harness import *

enter_network_namespace()
link, base = PacketLink(1_000_000, 0.05), Node("base", "base")
scale_harness.BINARY = os.environ["COURIER_0_4_0"]
start_node(base)
scale_harness.BINARY = BINARY
config = f'[[link]]\naddress = "{link.get_address(base)}"\nmin_priority = "urgent"\nmax_bytes_per_day = "500kB"\ndial_interval = "1h"'
station = start_node(Node("station", "station", config=config))
for priority, directory, size_bytes in (("bulk", "raw", 1000), ("urgent", "video", 600_000), ("urgent", "events", 100_000)):
    station.run_command("send", "--priority", priority, write_files(directory, 1, size_bytes))
is_acked = wait_until(lambda: station.get_status()["delivered_files"] == 1 and not station.get_status()["contacts"], 60)
link_bytes = sum(link.carried_bytes)
report_verdict(is_acked and count_delivered() == 1 and link_bytes < 150_000, f"{is_acked=} delivered_count={count_delivered()} {link_bytes=}")
