#!/usr/bin/env python3
"""A node returns to its previous settings if new network settings bring no contact (O26; help of `config push`).

Steps: a station reaches its relay through `peers`. The base pushes a wrong address, so the station has no more contacts. During
the trial somebody syncs a USB disk at the station, as the runbook advises for a blackout. Then the trial's time passes.
Expected: the station rolls back and reaches its relay again.
Got: the loopback contact of `disk sync`, which uses no network setting, passes the trial. The station stays cut off for good.
Control: no disk is synced.
"""

import os
import socket
import time
from collections.abc import Callable
from pathlib import Path

from link_harness import DAY, Node, advance, meet, verdict


def wait_until(condition: Callable[[], object], timeout_seconds: float = 90) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline, f"timeout after {timeout_seconds} s"
        time.sleep(0.2)


def has_accepted_push() -> bool:
    return wrong_address in Path("ridge/courier.toml").read_text()


def has_relay_contact() -> bool:
    return any(contact["peer"] == "ridge" for contact in truck.status()["contacts"] or [])


def has_trial_ended() -> bool:
    advance(DAY / 4)
    return has_accepted_push() or has_relay_contact()


closed_socket = socket.socket()
closed_socket.bind(("127.0.0.1", 0))
wrong_address = f"127.0.0.1:{closed_socket.getsockname()[1]}"
base, truck = Node("base", "base", clock=True), Node("truck", "relay", clock=True)
disk = Node("usb", "relay", init=("--kind", "disk"), start=False)
Path("peers.toml").write_text(f'peers = ["{wrong_address}"]')
station = Node("ridge", "station", config=f'peers = ["127.0.0.1:{truck.port}"]', clock=True)
base.cli("config", "push", "--fleet", "fleet", "--to", "ridge", "peers.toml")
meet(truck, base)
wait_until(lambda: "node restarts" in station.log() and not has_relay_contact())
station.cli("wait", "--until", "ready", "--timeout", "60s")
if os.environ.get("CONTROL") != "1":
    station.cli("disk", "sync", disk.dir)
wait_until(has_trial_ended)
verdict(not has_accepted_push(), f"courier.toml has the wrong address={has_accepted_push()}; contact with the relay={has_relay_contact()}")
