#!/usr/bin/env python3
"""At a base that was ever restored, a version that arrives during the run of a stub hook never gets its path (C23, K22, K28).

Steps: restore the base, and complete `recover`. The hook uploads version 1, writes its stub, and is still running when version 2
arrives. It then succeeds. CONTROL=1 leaves out the restore.
Expected: version 1 is archived, and version 2 is uploaded as current.
Got: the successful run counts as failed, and version 2 is archived as a path conflict. The remote's current file stays version 1.
Cause: to plan version 2, isRecordedVersion hashes the occupant of the pinned path. The change monitor takes that read by the base
for an upload of the stub, so checkUploadedContent returns ErrChanged and never records the stub.
"""

import os

from fleet_harness import WORK, Node, check_setup, finish, wait_until
from history_harness import (HOOK_SCRIPT, IS_CONTROL, UPLINK, create_backup, create_hook_config, get_file, list_uploads, recover_base,
                             restore_backup, send_file)

config = create_hook_config("move")
(WORK / "hook.sh").write_text(HOOK_SCRIPT + 'echo uploaded >"$COURIER_DESTINATION"; touch "$1/waiting"; until [ -e "$1/release" ]; do sleep 0.2; done\n')
base, station, relay = Node("base", "base", config), Node("ridge", "station"), Node("truck", "relay")
relay.visit_nodes(base, station, base)
if not IS_CONTROL:
    restore_backup(base, create_backup(base), salvage=True)
    check_setup(recover_base(relay, station, base).returncode == 0, "recover did not finish")
send_file(station, "table.dat", os.urandom(5000))
relay.visit_nodes(station, base)
check_setup(wait_until((UPLINK / "waiting").exists), "the hook wrote no stub")
newest_id = send_file(station, "table.dat", os.urandom(5000))
relay.visit_nodes(station, base)
(UPLINK / "release").touch()
check_setup(wait_until(lambda: get_file(base, newest_id).get("archived_at")), "version 2 was not archived")
uploads = [(row["id"], row["is_current"]) for row in list_uploads()]
print([line for line in (WORK / "base.log").read_text().splitlines() if "delivery hook" in line])
finish((newest_id, "true") in uploads, f"uploads (ID, is_current): {uploads}; warnings: {base.list_warnings()}")
