"""A base that release 0.4.0 has restored must finish its unconfirmed file after an upgrade, through a relay of release 0.4.0.

Steps: under 0.4.0, restore a base that has forgotten two deliveries, and let it deliver a version as unconfirmed. Upgrade the base.
The station sends a new file, and is then upgraded too. The relay is not.
Expected: the new file does not wait for the station's upgrade. After it, the unconfirmed version has its path and is uploaded as current,
the base lists the forgotten files by their paths, and it has no warning about the restore.
"""

import shutil

from upgrade_harness import COURIER, COURIER_0_4_0, WORK_DIRECTORY, Node, read_file, report_verdict, require_condition, wait_until, write_file

RESTORE_WARNINGS = {"history_lost", "history_incomplete", "version_unconfirmed"}
upload_log = write_file("uploads", "")
hook = write_file("hook.sh", f'#!/bin/sh\n"$COURIER_IS_MISSING" || echo "$COURIER_PATH $(cat "$COURIER_DESTINATION")" >> {upload_log}\n', 0o755)
base = Node("base", "base", config=f'delivery_hook = ["{hook}"]', binary=COURIER_0_4_0).start_daemon()
station, relay = (Node(role, role, binary=COURIER_0_4_0).start_daemon() for role in ("station", "relay"))
output_directory, backup_directory = base.directory / "delivered/station", WORK_DIRECTORY / "backup"


def send_text(path: str, text: str) -> None:
    station.run_command("send", write_file(f"sources/{path}", text))


def deliver_text(path: str, text: str) -> None:
    send_text(path, text)
    require_condition(lambda: relay.visit_nodes(station, base) and f"{path} {text}" in upload_log.read_text(), f"{path} is uploaded")


def list_problems() -> list[str]:
    relay.visit_nodes(station, base)
    paths = sorted(file["path"] for file in base.list_files("--state", "delivered"))
    checks = {
        "table lacks version 2": read_file(output_directory / "table") == b"version 2",
        "version 2 is not uploaded as current": "table version 2" in upload_log.read_text().splitlines(),
        f"the base lists {paths}": paths == ["forgotten", "new", "recorded", "table", "table"],
        "unconfirmed/ is not empty": not any((base.directory / "unconfirmed").iterdir()),
    }
    return [problem for problem, holds in checks.items() if not holds] + sorted(RESTORE_WARNINGS.intersection(base.list_warnings()))


deliver_text("recorded", "1")
base.run_command("backup", backup_directory)
deliver_text("forgotten", "2")
deliver_text("table", "version 1")
send_text("table", "version 2")
relay.visit_nodes(station)
base.stop_daemon()
shutil.rmtree(base.directory)
shutil.copytree(backup_directory, base.directory)
base.run_command("recover", "--approve", "new-store")
relay.visit_nodes(base.start_daemon())
base.run_command("confirm")
require_condition(lambda: relay.visit_nodes(base) and any(base.directory.glob("unconfirmed/*")), "version 2 is unconfirmed")
base.restart_daemon(COURIER)
relay.visit_nodes(base, station)
deliver_text("new", "3")
station.restart_daemon(COURIER)
report_verdict(wait_until(lambda: not list_problems()), f"problems={list_problems()}")
