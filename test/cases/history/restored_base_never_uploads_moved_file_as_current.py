#!/usr/bin/env python3
"""After a restore of the base, a hook that moves files never gets its backlog as current (K23, K25, O10; docs/base.md).

Steps: upload version 1 with a hook that deletes its file. Deliver version 2 during an uplink outage. Restore the base's backup with
`recover --salvage`, which keeps every file and the whole history. The uplink works again. Make round trips.
CONTROL=1 uses a hook that only copies.
Expected: the last current upload is version 2.
Got: the hook uploads version 2 as not current and deletes it. The run as current has COURIER_IS_MISSING, so the remote's current file
stays version 1, and the base calls version 2 lost. Only a resend, which is a second delivery and needs the station's copy, repairs that.
"""

import os

from fleet_harness import Node, check_setup, finish, wait_until
from history_harness import (IS_CONTROL, OUTAGE_MARKER, create_backup, create_hook_config, get_file, list_uploads, restore_backup,
                             run_round_trips, send_file)


def list_current_ids() -> list[str]:
    return [row["id"] for row in list_uploads() if row["is_current"] == "true"]


base = Node("base", "base", create_hook_config("copy" if IS_CONTROL else "move"))
station, relay = Node("ridge", "station"), Node("truck", "relay")
send_file(station, "table.dat", os.urandom(5000))
run_round_trips(relay, station, base)
check_setup(wait_until(list_current_ids), "version 1 was not uploaded")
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
print(base.run_client("recover", check=False).stdout.decode())
finish(has_passed, f"newest version {newest_id}; uploads (ID, is_current): {[(row['id'], row['is_current']) for row in list_uploads()]}")
