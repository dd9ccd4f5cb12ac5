#!/usr/bin/env python3
"""One unusable increment of a lost store keeps `recover` from ever finishing for unrelated lost files.

Steps: a drone takes the first increments of a growing log, and is lost. A short contact gives the truck a later increment,
and only the name of a sent file. The station gets an empty store, the drone is marked lost, and the whole log is
delivered. `recover --approve expire` runs after each round trip.

Expected: `recover` calls the sent file lost, expires it and finishes (O6, O7), which frees the increment (C21).
Got: it always says that "other nodes have enough pieces of a payload that may replace it", and asks for more round trips.
CONTROL=1: the drone delivers its increments before it is lost.
"""
import shutil
import socket
import threading
from contextlib import suppress

from operator_harness import IS_CONTROL, Link, Node, generate_content, read_file, report_verdict, require_condition, write_source


class ShortLink(Link):
    """Closes after 60,000 bytes from the peer."""

    def copy_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        if source is self.sockets[1]:
            return super().copy_bytes(source, destination)
        remaining_bytes = 60_000
        with suppress(OSError):
            while remaining_bytes and (data := source.recv(remaining_bytes)):
                destination.sendall(data)
                remaining_bytes -= len(data)
        self.shut_down_sockets()


def append_records() -> None:
    with log.open("ab", buffering=0) as file:
        while not is_log_finished.wait(0.2):
            file.write(generate_content(20))


def run_short_contact() -> None:
    link = ShortLink(truck, station)
    require_condition(lambda: link.has_ended or link.is_done(), "the contact ends")
    link.close()


log, is_log_finished = write_source("logs/today", generate_content(1_000_000)), threading.Event()
threading.Thread(target=append_records, daemon=True).start()
base, truck, drone = Node("base", "base"), Node("truck", "relay"), Node("drone", "relay")
station = Node("station", "station", f'loss_tolerance = 0\n[[watch]]\ndirectory = "{log.parent}"\nsettle_time = "3s"\n')
drone.visit_nodes(base)
truck.visit_nodes(base)
require_condition(lambda: drone.visit_nodes(station, timeout_seconds=3) or drone.get_status()["used_bytes"] > 1_000_000, "the drone has an increment")
require_condition(lambda: run_short_contact() or truck.get_status().get("piece_count"), "the truck has a later increment")
file_id = station.send_file("event", generate_content(1_000_000))
require_condition(lambda: run_short_contact() or truck.visit_nodes(base) or base.list_files(file_id), "the base lists the sent file")
if IS_CONTROL:
    drone.visit_nodes(base)
drone.stop_daemon()

station.stop_daemon()
is_log_finished.set()
shutil.rmtree(station.directory / "store")
station.run_recover("--approve", "new-store", is_printed=False).check_returncode()
station.start_daemon()
truck.visit_nodes(station)
station.run_command("relay", "mark", "drone", "lost")
require_condition(lambda: truck.visit_nodes(station, base) or read_file(base.directory / "delivered/station/logs/today") == log.read_bytes(),
                  "the log is delivered", 180)
result = station.recover_until_done(lambda: truck.visit_nodes(station, base, station), "expire")
report_verdict(result.returncode == 0, f"recover exits {result.returncode}; the sent file is {[file['state'] for file in station.list_files(file_id)]}")
