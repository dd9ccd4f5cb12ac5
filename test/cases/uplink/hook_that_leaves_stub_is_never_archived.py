#!/usr/bin/env python3
"""The delivery hook uploads each file, and then leaves a symbolic link, a stub or an empty file at its path.

Expected: the files are archived, as in release 0.3.0.
Got: the check after the hook took them for damage. They were never archived, and the base warned backlog_lost.

CONTROL=1 leaves the files unchanged.
"""

import os

from uplink_harness import IS_CONTROL, REMOTE_DIRECTORY, is_archived, report_verdict, send_file, start_fleet, visit_nodes, wait_until, write_file

write_file("hook", f"""#!/bin/sh -e
remote="{REMOTE_DIRECTORY}/$COURIER_PATH"
cp "$COURIER_DESTINATION" "$remote"
case {"none" if IS_CONTROL else "$COURIER_PATH"} in
link) ln -sf "$remote" "$COURIER_DESTINATION" ;;
stub) rm "$COURIER_DESTINATION" && echo "moved to $remote" >"$COURIER_DESTINATION" ;;
empty) : >"$COURIER_DESTINATION" ;;
esac
""".encode())
os.chmod("hook", 0o755)
station, relay, base = start_fleet(f'delivery_hook = ["{os.path.abspath("hook")}"]')

ids_by_path = {path: send_file(station, path, os.urandom(100_000)) for path in ("link", "stub", "empty")}
visit_nodes(relay, station, base)


def list_unarchived() -> list[str]:
    return [path for path, file_id in ids_by_path.items() if not is_archived(base, file_id)]


wait_until(lambda: not list_unarchived(), 20)
report_verdict(not list_unarchived() and "backlog_lost" not in base.warnings(), f"unarchived: {list_unarchived()}; warnings: {base.warnings()}")
