"""A station of release 0.4.0 must give relays the files that the base's [[link]] does not carry.

Steps: the base stays connected to the station with min_priority = "none". A relay visits the station and then the base.
Expected: the file is delivered.
Got: the station takes the contact for a route, and gives the relay nothing. CONTROL=1 sets dial_interval.
"""

import scale_harness
from scale_harness import *

enter_network_namespace()
link, station = PacketLink(1_000_000, 0.05), Node("station", "station")
scale_harness.BINARY = os.environ["COURIER_0_4_0"]
start_node(station).send_file("file.bin", os.urandom(10_000))
scale_harness.BINARY = BINARY
config = f'[[link]]\naddress = "{link.get_address(station)}"\nmin_priority = "none"\n' + ('dial_interval = "1h"' if IS_CONTROL else "")
base = start_node(Node("base", "base", config=config))
base.run_command("wait", "--until", "contact-done", "--timeout", "120s")
wait_until(lambda: "contact ended" in station.read_log(), 5)
relay = Node("truck", "relay")
for peer in (station, base):
    start_node(relay).run_command("connect", get_local_address(peer))
    relay.run_command("wait", "--until", "contact-done", "--timeout", "120s")
    relay.stop_daemon()
report_verdict(wait_until(count_delivered, 10), f"delivered_count={count_delivered()}")
