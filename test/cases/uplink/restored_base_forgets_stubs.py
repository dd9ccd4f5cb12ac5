#!/usr/bin/env python3
"""A hook uploads each file and leaves a stub. The base's machine is lost, and is restored from a complete
`courier backup` and a copy of the output tree that has its times. Uses the harness of test/cases/uplink.

Expected (O5, C23, O18): the stub counts as a moved file, and the next version takes the path.
Got: the backup lacks stubs/, so `verify` calls the stub changed, and the next version goes to versions/ with path_conflict.

CONTROL=1 has a hook that deletes its file.
"""

import json
import os
import shutil

from uplink_harness import IS_CONTROL, is_archived, read_tree, report_verdict, require_condition, send_file, start_fleet, visit_nodes

os.mkdir("archive")
hook = f'cp "$COURIER_DESTINATION" "{os.path.abspath("archive")}/$COURIER_PATH" && {"rm " if IS_CONTROL else ": >"}"$COURIER_DESTINATION"'
station, relay, base = start_fleet(f"delivery_hook = {json.dumps(['sh', '-c', hook])}")


def deliver_version(content: bytes) -> None:
    file_id = send_file(station, "report", content)
    require_condition(lambda: visit_nodes(relay, station, base) or is_archived(base, file_id), "upload", 180)
    visit_nodes(relay, base, station, base)


deliver_version(b"version 1")
shutil.copytree("base/delivered", "tree-backup")
base.cli("backup", "backup")
base.stop()
shutil.rmtree("base")
shutil.copytree("backup", "base")
shutil.copytree("tree-backup", "base/delivered", dirs_exist_ok=True)
base.cli("recover", "--approve", "new-store")
base.start()
visit_nodes(relay, base, station, base, station, base)
verification = base.cli("verify", "--ignore-missing", check=False).stdout
deliver_version(b"version 2")
report_verdict("path_conflict" not in str(base.warnings()), f"archive: {read_tree('archive')}; verify: {verification!r}; warnings: {base.warnings()}")
