#!/usr/bin/env python3
"""After one failed upload of 64 MiB, a restored base never ran its hook again for any file of a lost station (K21, K20, K23).

K21: a failed hook is retried within a minute, and blocks no other file.
Steps: the hook replaces each uploaded file by a symbolic link. While a file of 64 MiB and a small one are on the relay, restore the
base, and approve `resume` and `accept-versions` because the station is out of reach. Both are delivered during an uplink outage, which
ends after the first failed run for the large file. CONTROL=1 has no outage.
Expected: both files are uploaded.
"""

import os

from fleet_harness import WORK, Node, check_setup, finish, wait_until
from history_harness import (HOOK_SCRIPT, IS_CONTROL, OUTAGE_MARKER, create_backup, create_hook_config, get_file, list_uploads, restore_backup,
                             run_round_trips, send_file)


def list_missing_ids() -> set[str]:
    return {large_id, small_id} - {row["id"] for row in list_uploads()}


def has_failed_run(file_id: str) -> bool:
    return any("delivery hook failed" in line and file_id in line for line in (WORK / "base.log").read_text().splitlines())


config = create_hook_config("move")
(WORK / "hook.sh").write_text(HOOK_SCRIPT + 'ln -s "$1/$COURIER_SHA256" "$COURIER_DESTINATION"\n')
base, station, relay = Node("base", "base", config), Node("ridge", "station"), Node("truck", "relay")
first_id = send_file(station, "first.dat", os.urandom(5000))
run_round_trips(relay, station, base)
check_setup(wait_until(lambda: get_file(base, first_id).get("archived_at")), "the first file was not archived")
backup = create_backup(base)
large_id, small_id = send_file(station, "large.dat", bytes(64 << 20)), send_file(station, "small.dat", os.urandom(5000))
relay.visit_nodes(station)
station.kill()
if not IS_CONTROL:
    OUTAGE_MARKER.touch()
restore_backup(base, backup, salvage=True)
relay.visit_nodes(base)
base.run_client("recover", "--approve", "resume", check=False)
relay.visit_nodes(base)
check_setup(wait_until(lambda: "version_unconfirmed" in base.list_warnings()), "no file is unconfirmed")
base.run_client("confirm", "--accept-versions")
if not IS_CONTROL:
    check_setup(wait_until(lambda: has_failed_run(large_id)), "the hook did not fail")
    OUTAGE_MARKER.unlink()
has_passed = wait_until(lambda: not list_missing_ids(), 70)
print(base.get_status()["warnings"])
finish(has_passed, f"files without an upload: {sorted(list_missing_ids())}")
