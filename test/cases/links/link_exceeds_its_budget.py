"""A [[link]] must keep to max_bytes_per_day, as counted in IP packets outside the program, and still carry acks.

Steps: a station has twice as much data as its link's budget of 300 kB. The base lists the station in `peers`, over the same link. Each node
is killed once. A relay then carries the rest, and both nodes run `connect` until it is refused.
Expected: the link carries at most 2% more than the budget, some files, and the acks of the others.
Got, in release 0.4.0: no setting limits a contact.
"""

from scale_harness import *

BUDGET_BYTES, FILE_COUNT = 300_000, 20
enter_network_namespace()
link, base = PacketLink(1_000_000, 0.05), Node("base", "base")
station = Node("station", "station", config=f'[[link]]\naddress = "{link.get_address(base)}"\nmax_bytes_per_day = {BUDGET_BYTES}')
link.reversed_ports.add(station.port)
peers = {station: [], base: [link.get_address(station)]}
for node, addresses in peers.items():
    start_node(node, *addresses)
station.run_command("send", write_files("data", FILE_COUNT, 30_000))
for delivered_count, (node, addresses) in enumerate(peers.items(), 1):
    require_condition(lambda: count_delivered() >= delivered_count, "a delivery")
    node.stop_daemon(signal.SIGKILL)
    start_node(node, *addresses)
station.run_command("wait", "--until", "contact-done", "--timeout", "120s")
link_count = count_delivered()

relay = start_node(Node("truck", "relay"))
for peer in (station, base):
    relay.run_command("connect", get_local_address(peer))
    relay.run_command("wait", "--until", "contact-done", "--timeout", "120s")
    relay.stop_daemon()
    start_node(relay)
is_acked = wait_until(lambda: station.get_status()["delivered_files"] == FILE_COUNT, 60)

for _ in range(60):
    for node, peer in ((station, base), (base, station)):
        node.run_command("connect", link.get_address(peer), check=False)
time.sleep(5)
link_bytes = sum(link.carried_bytes)
report_verdict(is_acked and 2 <= link_count < FILE_COUNT and link_bytes <= 1.02 * BUDGET_BYTES, f"{link_count=} {is_acked=} {link_bytes=}")
