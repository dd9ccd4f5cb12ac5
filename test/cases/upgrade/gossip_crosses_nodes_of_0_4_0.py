"""Promise (docs/push.md): a fleet upgrades one node at a time, so holdings, acks and archival records cross nodes of release 0.4.0.

Trigger: two stations, one of each release, reach a base with a delivery hook over a chain of relays of alternating releases.
The second pass restarts that base with release 0.4.0, as a rollback does. CONTROL=1 runs the new release everywhere.
"""

import os

from upgrade_harness import *

OLD_BINARY = COURIER if IS_CONTROL else os.path.abspath(os.environ["COURIER_0_4_0"])

base = Node("base", "base", config='delivery_hook = ["true"]', binary=OLD_BINARY).start_daemon()
stations = [Node("old", "station", binary=OLD_BINARY).start_daemon(), Node("new", "station").start_daemon()]
relays = [Node(f"relay-{index}", "relay", binary=binary).start_daemon() for index, binary in enumerate([COURIER, COURIER, OLD_BINARY, COURIER])]
base.restart_daemon(COURIER)


def carry_toward_base() -> None:
    relays[0].visit_nodes(*stations)
    for relay, next_node in zip(relays, [*relays[1:], base]):
        relay.visit_nodes(next_node)


def carry_toward_stations() -> None:
    for relay, next_node in reversed(list(zip(relays, [*relays[1:], base]))):
        relay.visit_nodes(next_node)
    relays[0].visit_nodes(*stations)


def count_archived(station: Node) -> int:
    return sum(file["state"] == "delivered" and "archived_at" in file for file in station.list_files())


carry_toward_base()
carry_toward_stations()
problems = []
for expected_count, base_binary in ((20, COURIER), (40, OLD_BINARY)):
    if base.binary != base_binary:
        base.restart_daemon(base_binary)
    for station in stations:
        paths = [write_file(f"input/{station.name}/{expected_count}-{index}", os.urandom(70_000)) for index in range(20)]
        station.run_command("send", *paths)
    relays[0].visit_nodes(*stations, relays[1], *stations)
    for station in stations:  # The holdings of relay-1 reach the station through relay-0.
        if min(len(file.get("holders") or []) for file in station.list_files() if file["state"] != "delivered") < 2:
            problems.append(f"{station.name} knows fewer than 2 holders")
    carry_toward_base()
    require_condition(lambda: base.get_status()["delivered_files"] == 2 * expected_count and not base.get_status().get("unarchived_files"), "the base has archived all")
    wait_until(lambda: carry_toward_stations() or all(count_archived(station) == expected_count for station in stations), 30)
    problems += [f"{station.name} has {count} archived files of {expected_count}" for station in stations if (count := count_archived(station)) != expected_count]
    problems += [f"{relay.name} keeps {count} pieces" for relay in relays if (count := relay.get_status()["piece_count"])]
report_verdict(not problems, f"problems: {problems}")
