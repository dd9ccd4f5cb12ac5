#!/usr/bin/env python3
"""Each node must apply its pushes in order (O21), and wait 14 days for an earlier one (O22), also after a boot in 1970 (C17).

Steps: the base pushes a program with --first drone, and then settings that make it the station's contact_hook. The truck brings the
settings to the station, whose clock is in 1970. That clock is corrected. The drone then tries the program, and the truck brings it.
Expected: the station applies the program and then the settings.
Got: the station saves 1970 as the start of its wait, so the correction ends the 14 days. It refuses the settings for good.
Control: the station's clock is always correct.
"""

import json
import os
import sys
import time
from pathlib import Path
from typing import Any

sys.argv[1:] = [os.environ["COURIER"]]
from link_harness import DAY, Node, meet, verdict  # noqa: E402

ROLES = {"base": "base", "ridge": "station", "truck": "relay", "drone": "relay"}
base, station, truck, drone = (Node(name, role, clock=True) for name, role in ROLES.items())


def visit_nodes(relay: Node, *peers: Node) -> None:
    for peer in peers:
        peer.cli("wait", "--until", "ready", "--timeout", "60s")
        meet(relay, peer)


def get_settings_result() -> dict[str, Any]:
    return json.loads(base.cli("status", "--fleet", "--json").stdout)["push_history"][-1]["results"][0]


visit_nodes(drone, base)
visit_nodes(truck, base, station, base)
Path("lamp").write_text("#!/bin/sh\n")
Path("lamp").chmod(0o755)
Path("settings.toml").write_text('contact_hook = ["inbox/lamp"]\n')
base.cli("push", "--fleet", "fleet", "--to", "all", "--first", "drone", "lamp")
base.cli("config", "push", "--fleet", "fleet", "--to", "ridge", "settings.toml")
lag_seconds = 0 if os.environ.get("CONTROL") == "1" else int(time.time()) - DAY
station.step(-lag_seconds)
visit_nodes(truck, base, station)
station.step(lag_seconds)
station.stop()
station.start()
visit_nodes(truck, station, base)
for _ in range(20):
    if (result := get_settings_result())["state"] in ("trial", "applied", "failed"):
        verdict(result["state"] != "failed", f"result of the settings: {result}")
    visit_nodes(drone, base)
    visit_nodes(truck, base, station, base)
raise RuntimeError(f"the settings have no result after 20 round trips: {result}")
