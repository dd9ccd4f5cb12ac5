#!/usr/bin/env python3
"""The first hints of a station's new store erase the catalogue of the lost one, so accepted files vanish without a report.

Steps: a file is sent, and a short contact gives a truck its catalogue entry but no piece. The base lists it as accepted.
The station gets an empty store by the runbook. A drone that knew the station calls there and at the base. Then the truck
makes its round trips from the base, and `recover` runs at both ends.

Expected: the base still lists the file (K35), or `recover` says that it is lost (O6), so that the operator repeats `send`.
Got: no node lists the file, both `recover` commands print `done`, and `wait --until delivered` exits 0.
TRIGGER=one-way: only the truck calls, and its first contacts lose the direction to the station after more and more bytes.
CONTROL=1: the truck calls at the station before the drone.
"""
import os
import shutil
import socket
from contextlib import suppress

from operator_harness import IS_CONTROL, Link, Node, generate_content, report_verdict, require_condition, wait_until


class LimitedLink(Link):
    """Discards the bytes of one direction after limit_bytes, and closes at once unless is_silent."""

    def __init__(self, dialer: Node, peer: Node, sender: Node, limit_bytes: int, is_silent: bool) -> None:
        self.limited_socket_index, self.remaining_bytes, self.is_silent = 1 if sender is dialer else 2, limit_bytes, is_silent
        super().__init__(dialer, peer)

    def copy_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        if source is not self.sockets[self.limited_socket_index]:
            return super().copy_bytes(source, destination)
        with suppress(OSError):
            while self.remaining_bytes and (data := source.recv(self.remaining_bytes)):
                destination.sendall(data)
                self.remaining_bytes -= len(data)
        if self.is_silent:
            wait_until(lambda: self.has_ended, 0.5)
        self.shut_down_sockets()


def run_limited_contact(sender: Node, limit_bytes: int, is_silent: bool) -> None:
    link = LimitedLink(truck, station, sender, limit_bytes, is_silent)
    require_condition(lambda: link.has_ended or link.is_done(), "the contact ends")
    link.close()


def list_states(node: Node) -> list[str]:
    return [file["state"] for file in node.list_files() if file["id"] == file_id]


base, station, truck, drone = Node("base", "base"), Node("station", "station"), Node("truck", "relay"), Node("drone", "relay")
drone.visit_nodes(base, station)
truck.visit_nodes(base)
file_id = station.send_file("event", generate_content(400_000))
require_condition(lambda: run_limited_contact(station, 20_000, False) or truck.visit_nodes(base) or list_states(base), "the base lists the file")

station.stop_daemon()
shutil.rmtree(station.directory / "store")
station.run_recover("--approve", "new-store", is_printed=False).check_returncode()
station.start_daemon()
if IS_CONTROL:
    truck.visit_nodes(station)
if os.environ.get("TRIGGER") == "one-way":
    station.stop_daemon()  # The next run has a higher gossip generation than the lost store.
    station.start_daemon()
    for limit in range(2_500, 6_000, 150):
        run_limited_contact(truck, limit, True)
    truck.visit_nodes(station)
else:
    drone.visit_nodes(station, base)
for _ in range(2):
    truck.visit_nodes(base, station)

exit_codes = [node.run_recover().returncode for node in (station, base)]
wait_exit_code = station.run_command("wait", "--until", "delivered", "--timeout", "2s", check=False).returncode
report_verdict(list_states(base) or list_states(station), f"the undelivered file is {list_states(base)} at the base and {list_states(station)} "
               f"at the station; recover exits {exit_codes}, and wait --until delivered exits {wait_exit_code}")
