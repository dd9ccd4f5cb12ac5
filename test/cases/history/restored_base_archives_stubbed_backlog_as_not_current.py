#!/usr/bin/env python3
"""After a restore of the base, the backlog of a hook that leaves links or stubs is archived without a run as current (K23, K28, O10).

Steps: upload version 1 with a hook that replaces its file by a symbolic link. Deliver version 2 during an uplink outage. Restore the
base's backup with `recover --salvage`. The uplink works again. Make round trips. CONTROL=1 uses a hook that only copies.
Expected: the last current upload is version 2.
Got: its only run is as not current. It then counts as archived, so the station frees its copy, and `recover` prints `done`. The
remote's current file stays version 1 for good.
"""

import os

from fleet_harness import WORK, Node, check_setup, finish, wait_until
from history_harness import (HOOK_SCRIPT, IS_CONTROL, OUTAGE_MARKER, create_backup, create_hook_config, get_file, list_uploads, restore_backup,
                             run_round_trips, send_file)


def list_current_ids() -> list[str]:
    return [row["id"] for row in list_uploads() if row["is_current"] == "true"]


config = create_hook_config("copy" if IS_CONTROL else "move")
if not IS_CONTROL:
    (WORK / "hook.sh").write_text(HOOK_SCRIPT + 'ln -s "$1/$COURIER_SHA256" "$COURIER_DESTINATION"\n')
base = Node("base", "base", config)
station, relay = Node("ridge", "station"), Node("truck", "relay")
first_id = send_file(station, "table.dat", os.urandom(5000))
run_round_trips(relay, station, base)
check_setup(wait_until(lambda: get_file(base, first_id).get("archived_at")), "version 1 was not archived")
backup = create_backup(base)
OUTAGE_MARKER.touch()
newest_id = send_file(station, "table.dat", os.urandom(5000))
run_round_trips(relay, station, base)
check_setup(get_file(base, newest_id).get("state") == "delivered", "version 2 was not delivered")
base.kill()
OUTAGE_MARKER.unlink()
restore_backup(base, backup, salvage=True)
wait_until(lambda: len(list_uploads()) > 1, 10)
run_round_trips(relay, station, base, 3)
has_passed = wait_until(lambda: list_current_ids()[-1] == newest_id, 20)
print(base.run_client("recover", check=False).stdout.decode(), "archived_at:", get_file(station, newest_id).get("archived_at"))
finish(has_passed, f"newest version {newest_id}; uploads (ID, is_current): {[(row['id'], row['is_current']) for row in list_uploads()]}")
