"""Dials of an address in `peers` must keep to the budget of the link that they take, even if it has never answered.

Steps: a station with a budget of 1 MB has a contact with the base. The base lists the station in `peers` with a closed port, over the same link.
Expected: the dials of 10 s, scaled to a day, fit in the budget.
Got: about 9 MB a day. Only an answer shows that an address belongs to a link. CONTROL=1 lets it answer first.
"""

from scale_harness import *

BUDGET_BYTES, DURATION_SECONDS = 1_000_000, 10
enter_network_namespace()
link, base = PacketLink(1_000_000, 0.05), start_node(Node("base", "base"))
station = start_node(Node("station", "station", config=f'[[link]]\naddress = "{link.get_address(base)}"\nmax_bytes_per_day = {BUDGET_BYTES}'))
station.run_command("wait", "--until", "contact-done", "--timeout", "120s")
if IS_CONTROL:
    base.run_command("connect", link.get_address(station))
station.stop_daemon()
base.stop_daemon()
start_node(base, link.get_address(station))
time.sleep(3)
start_bytes = sum(link.carried_bytes)
time.sleep(DURATION_SECONDS)
bytes_per_day = (sum(link.carried_bytes) - start_bytes) * 86400 // DURATION_SECONDS
report_verdict(bytes_per_day <= BUDGET_BYTES, f"{bytes_per_day=}")
