#!/usr/bin/env python3
"""Each node must apply its pushes in order (O21), also after a long blackout, in which "nothing expires" (docs/runbook.md).

Steps: the base pushes a program of 1 MB, and then settings that make it the contact_hook. The truck takes both, and is grounded for
15 days. It then has one complete contact with the station, which has a backlog.
Expected: the station applies the program and then the settings. It "waits up to 14 days for missing pieces" (docs/push.md).
Got: those 14 days count from the creation of the push, so the station does not wait at all. The small push overtakes the large one
within the contact, and is refused for good. The program arrives a moment later.
Control: the truck is grounded for 13 days.
"""

import json
import os
import sys
from pathlib import Path

sys.argv[1:] = [os.environ["COURIER"]]
from link_harness import DAY, MB, Node, advance, make, meet, verdict  # noqa: E402

base, station, truck = (Node(name, role, clock=True) for name, role in (("base", "base"), ("ridge", "station"), ("truck", "relay")))
for peer in (base, station, base):
    meet(truck, peer)
Path("lamp").write_bytes(b"#!/bin/sh\nexit 0\n" + os.urandom(MB))
Path("lamp").chmod(0o755)
Path("settings.toml").write_text('contact_hook = ["inbox/lamp"]\n')
base.cli("push", "--fleet", "fleet", "--to", "ridge", "lamp")
base.cli("config", "push", "--fleet", "fleet", "--to", "ridge", "settings.toml")
if not meet(truck, base).done:
    raise RuntimeError("the contact with the base did not reach the state done")

station.send(make("backlog", 8 * MB))
advance((13 if os.environ.get("CONTROL") == "1" else 15) * DAY)
for peer in (station, base):
    meet(truck, peer)
program_result, settings_result = (push["results"][0] for push in json.loads(base.cli("status", "--fleet", "--json").stdout)["push_history"])
if program_result["state"] != "applied":
    raise RuntimeError(f"the program has the result {program_result}, expected applied")
verdict(settings_result["state"] in ("trial", "applied"), f"result of the settings: {settings_result}")
