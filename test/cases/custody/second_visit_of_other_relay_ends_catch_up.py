#!/usr/bin/env python3
"""A restored station must not answer `recover` or `wait --until delivered` from its old store (C5, O7).

Trigger: ridge loses a file that the base lists. Another station's drone visits ridge, valley and ridge. At valley it gets
a base profile from before the restore. Both commands then exit 0.
Control: the drone visits the base instead of valley.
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


base, station, other_station = Node("base", "base"), Node("ridge", "station"), Node("valley", "station")
truck, drone, sled = Node("truck", "relay", quota="2MB"), Node("drone", "relay"), Node("sled", "relay")
stop_node(station)
shutil.copytree("ridge", "backup")
station.start()
lost_id = send_file(station, "trace", 3_000_000)
check_setup(wait_until(lambda: truck.visit_nodes(station, base) and base.list_files("trace")), "the base does not list the file")
drone.visit_nodes(other_station, base)
sled.visit_nodes(other_station, base, other_station)
stop_node(station)
shutil.rmtree("ridge")
shutil.copytree("backup", "ridge")
station.run_client("recover")
station.start()
drone.visit_nodes(station, base if IS_CONTROL else other_station, station)
recovery = station.run_client("recover", check=False)
waiting = station.run_client("wait", "--until", "delivered", "--timeout", "1s", check=False)
check_setup(all(file["state"] != "delivered" for file in base.list_files()), "the file was delivered")
finish(recovery.returncode != 0 and waiting.returncode != 0,
       f"{lost_id} is lost; wait exits {waiting.returncode}; recover exits {recovery.returncode}: {recovery.stdout!r}")
