"""Handshakes that lead to no contact must stay within max_bytes_per_day, as counted in IP packets outside the program.

Steps: three stations have links with a budget of 60 kB. The base lists the first in `peers`, and is restarted 12 times. The second lists
another name of the link's address in `peers`, is restarted 12 times, and runs `connect` with that name. The third is killed during 16 handshakes.
The first two addresses answer once beforehand, because only that shows them to be the link.
Expected: no link carries more than 2% beyond its budget.
"""

from scale_harness import *

BUDGET_BYTES = 60_000
enter_network_namespace()
base = start_node(Node("base", "base"))
links = {"dialed": PacketLink(1_000_000, 0.02), "aliased": PacketLink(1_000_000, 0.02), "killed": PacketLink(1_000_000, 0.4)}
stations = {
    name: Node(name, "station", config=f'[[link]]\naddress = "{link.get_address(base)}"\nmax_bytes_per_day = {BUDGET_BYTES}') for name, link in links.items()
}


def restart_node(node: Node, link: PacketLink, *addresses: str) -> None:
    """Returns once a handshake has carried its certificates, or if none does."""
    node.stop_daemon(signal.SIGKILL)
    start_bytes, deadline = sum(link.carried_bytes), time.monotonic() + 1.5
    start_node(node, *addresses)
    while sum(link.carried_bytes) < start_bytes + 3000 and time.monotonic() < deadline:
        time.sleep(0.01)


def use_up_budget(name: str, address: str) -> None:
    for _ in range(20):
        stations[name].run_command("connect", address, check=False)


link, station = links["dialed"], start_node(stations["dialed"])
link.reversed_ports.add(station.port)
base.stop_daemon()
start_node(base, link.get_address(station)).run_command("connect", link.get_address(station))
use_up_budget("dialed", link.get_address(base))
for _ in range(12):
    restart_node(base, link, link.get_address(station))

link = links["aliased"]
alias = f"[::ffff:{link.host}]:{base.port}"
start_node(stations["aliased"]).run_command("connect", alias)
for _ in range(12):
    restart_node(stations["aliased"], link, alias)
use_up_budget("aliased", alias)

for _ in range(16):
    restart_node(stations["killed"], links["killed"])
time.sleep(1)
link_bytes = {name: sum(link.carried_bytes) for name, link in links.items()}
report_verdict(all(BUDGET_BYTES / 4 < count <= 1.02 * BUDGET_BYTES for count in link_bytes.values()), f"{link_bytes=}")
