#!/usr/bin/env python3
"""A cancelled request ends, and no file is delivered twice without a request (O17, C7).

Trigger: the base requests a resend, restarts between the visits of two relays, and fails. A spare inherits the request from
the first relay and cancels it. The second relay's visit opens it again, and the file is sent again.
Control: the base does not restart.
"""

import os
import shutil
from pathlib import Path

from fleet_harness import WORK, Node, check_setup, finish, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
os.chdir(WORK)


def stop_node(node: Node) -> None:
    assert node.process
    node.process.terminate()
    node.process.wait()


def send_file(node: Node, path: str, size_bytes: int) -> str:
    Path(path).write_bytes(os.urandom(size_bytes))
    node.run_client("send", path)
    check_setup(wait_until(lambda: node.list_files(path)), f"{path} is not listed")
    return str(node.list_files(path)[-1]["id"])


def list_requests(node: Node) -> str:
    return node.run_client("request", "list").stdout.decode()


station, truck, sled = Node("ridge", "station"), Node("truck", "relay"), Node("sled", "relay")
shutil.copytree("fleet", "fleet-backup")
base = Node("base", "base")
file_id = send_file(station, "trace", 5000)
sled.visit_nodes(station)
truck.visit_nodes(base, station, base, station)
sled.visit_nodes(station, base)
base.run_client("request", "resend", "trace")
truck.visit_nodes(base)
if not IS_CONTROL:
    stop_node(base)
    base.start()
sled.visit_nodes(base)
stop_node(base)
shutil.rmtree("fleet")
shutil.move("fleet-backup", "fleet")
spare = Node("spare", "base")
truck.visit_nodes(spare)
spare.run_client("confirm")
spare.run_client("request", "cancel", file_id)
truck.visit_nodes(spare)
check_setup(file_id not in list_requests(spare), "the request is not cancelled")
sled.visit_nodes(spare)
listing = list_requests(spare)
truck.visit_nodes(spare, station, station, spare, station)
states = [file["state"] for file in station.list_files("trace")]
finish(file_id not in listing, f"request list: {listing!r}; versions of trace: {states}")
