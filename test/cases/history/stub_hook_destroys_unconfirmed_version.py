#!/usr/bin/env python3
"""After a restore, a hook that truncates its file to a stub kept the newest version from ever being current (C23, K23, K28, O10).

Steps: upload version 1. While version 2 is on the relay, restore the base with `recover --salvage`. The relay calls, and the operator
approves `resume`, so version 2 is unconfirmed. Repeat `recover` after each round trip.
CONTROL=1 makes the hook unlink the file before it writes the stub.
Expected: the last current upload is version 2.
"""

import os

from fleet_harness import WORK, Node, check_setup, finish, wait_until
from history_harness import (HOOK_SCRIPT, IS_CONTROL, create_backup, create_hook_config, get_file, list_uploads, recover_base, restore_backup,
                             run_round_trips, send_file)


def list_current_ids() -> list[str]:
    return [row["id"] for row in list_uploads() if row["is_current"] == "true"]


config = create_hook_config("move" if IS_CONTROL else "copy")
(WORK / "hook.sh").write_text(HOOK_SCRIPT + 'echo uploaded > "$COURIER_DESTINATION"\n')
base, station, relay = Node("base", "base", config), Node("ridge", "station"), Node("truck", "relay")
first_id = send_file(station, "table.dat", os.urandom(5000))
run_round_trips(relay, station, base)
check_setup(wait_until(lambda: get_file(base, first_id).get("archived_at")), "version 1 was not archived")
os.unlink(get_file(base, first_id)["destination"])  # The stub of version 1 must not be the cause of a conflict.
backup = create_backup(base)
newest_id = send_file(station, "table.dat", os.urandom(5000))
relay.visit_nodes(station)
restore_backup(base, backup, salvage=True)
relay.visit_nodes(base)
base.run_client("recover", "--approve", "resume", check=False)
relay.visit_nodes(base)
check_setup(wait_until(lambda: "version_unconfirmed" in base.list_warnings()), "version 2 is not unconfirmed")
run_round_trips(relay, station, base, 2)
result = recover_base(relay, station, base)
has_passed = wait_until(lambda: list_current_ids()[-1] != first_id, 15)
print(result.stdout.decode(), get_file(base, newest_id))
finish(has_passed, f"recover exits {result.returncode}; uploads (ID, is_current): {[(row['id'], row['is_current']) for row in list_uploads()]}")
