#!/usr/bin/env python3
"""A cancelled request ends, and no file is delivered twice without a request (O17, C7).

Trigger: the operator requests a resend at a spare base and cancels it. The first base returns, and gets the request from one
relay before it gets the cancellation from another. It keeps the request, and the station sends the file again.
Control: the cancellation arrives first.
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
truck.visit_nodes(base, station, station, base, station)
check_setup(file_id not in list_requests(base), "the first request is not fulfilled")
stop_node(base)
shutil.rmtree("fleet")
shutil.move("fleet-backup", "fleet")
spare = Node("spare", "base")
truck.visit_nodes(spare, station, spare)
spare.run_client("confirm")
image_id = send_file(station, "image", 5000)
truck.visit_nodes(station, spare, station, spare)
spare.run_client("request", "resend", image_id)
sled.visit_nodes(spare)
spare.run_client("request", "cancel", image_id)
check_setup(image_id not in list_requests(spare), "the request is not cancelled")
truck.visit_nodes(spare, station)
stop_node(spare)
base.start()
for relay in (truck, sled) if IS_CONTROL else (sled, truck):
    relay.visit_nodes(base)
listing = list_requests(base)
truck.visit_nodes(station, base)
base.run_client("confirm")
truck.visit_nodes(station, base, station)
states = [file["state"] for file in station.list_files("image")]
finish(image_id not in listing, f"request list after both relays: {listing!r}; versions of image: {states}")
