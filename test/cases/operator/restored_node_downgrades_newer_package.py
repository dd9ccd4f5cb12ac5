#!/usr/bin/env python3
"""A restored station replaces its newer package with the binary of an old upgrade push.

Promise: installing another version returns a node to the installed binary for good (O27, docs/push.md#trials).
Steps: a station of release 0.3.0 is backed up, and then gets and keeps a pushed binary of 0.3.0. A technician installs the
current package, as the upgrade steps require. Later the station is restored from the backup, by the runbook.
Got: the base sends the old push again, and the station runs 0.3.0 on the store of the current release, without a warning.
Cause: push.Service.stageBinary compares releases only if arrival.IsInitial is set, which a replayed push lacks.
CONTROL=1: the backup is taken after the push.
"""
import json
import os
import shutil
import subprocess
from pathlib import Path

from operator_harness import IS_CONTROL, Node, report_verdict, require_condition, wait_until

OLD_BINARY: str = os.environ["COURIER_0_3_0"]
HOOK: list[str] = ["/bin/sh", str(Path(os.environ["COURIER_PACKAGING"]) / "upgrade-hook.sh")]


def back_up_station() -> None:
    station.stop_daemon()
    subprocess.run(["cp", "-a", station.directory, "backup"], check=True)
    station.start_daemon(OLD_BINARY)


def make_round_trip() -> None:
    if address := station.get_status().get("listen_address"):  # A trial restarts the listener on another port.
        station.port = int(address.rsplit(":", 1)[1])
        truck.visit_nodes(base, station, base, timeout_seconds=10)


def has_other_version() -> bool:
    return station.get_status().get("version", installed_version) != installed_version


base, truck = Node("base", "base"), Node("truck", "relay", is_started=False)
truck.start_daemon(os.environ["COURIER_0_4_0"])
station = Node("station", "station", f"inbox_hook = {json.dumps(HOOK)}\n", is_started=False)
station.start_daemon(OLD_BINARY)
make_round_trip()
if not IS_CONTROL:
    back_up_station()
shutil.copy(OLD_BINARY, "courier-linux-amd64")
base.run_command("push", "--fleet", "fleet", "--to", "station", "courier-linux-amd64")
require_condition(lambda: make_round_trip() or list(station.directory.glob("bin/*/courier.trial")), "the start of the trial", 180)
require_condition(lambda: make_round_trip() or wait_until(lambda: list(station.directory.glob("bin/*/courier")), 15), "the end of the trial", 180)
make_round_trip()
if IS_CONTROL:
    back_up_station()
station.stop_daemon()
station.start_daemon()
installed_version: str = station.get_status()["version"]
make_round_trip()

station.restore_backup("backup")
require_condition(lambda: make_round_trip() or (station.directory / "inbox/courier-linux-amd64").exists(), "the replay of the push", 180)
is_downgraded = wait_until(has_other_version, 30)
report_verdict(not is_downgraded, f"the installed package is {installed_version}; the station runs {station.get_status().get('version')} "
               f"and warns {station.list_warnings()}")
