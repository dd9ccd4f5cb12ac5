#!/usr/bin/env python3
"""A station's new computer must delete nothing under an obsolete `remove_when`, even if it refuses the push that ended it (O21, O24).

Steps: the base pushes a watch with remove_when = "accepted", and later the watch with remove_when = "never" together with a
contact_hook. The station's computer is replaced by one that lacks the hook's program.
Expected: the new computer refuses the last push, and keeps the source.
Got: it applies the first watch, and deletes the source.
Control: the first push also has remove_when = "never".
"""

import os
import shutil

from push_harness import require_applied
from upgrade_harness import IS_CONTROL, WORK_DIRECTORY, Node, report_verdict, require_condition, wait_until, write_file

data_directory = WORK_DIRECTORY / "data"
data_directory.mkdir()


def format_watch(remove_when: str) -> str:
    return f'[[watch]]\ndirectory = "{data_directory}"\nsettle_time = "1s"\nremove_when = "{remove_when}"'


base, station = Node("base", "base").start_daemon(), Node("ridge", "station").start_daemon()
base.push_settings("ridge", format_watch("never" if IS_CONTROL else "accepted"))
hook = write_file("lamp.sh", "#!/bin/sh\n", 0o755)
require_applied(base, base.push_settings("ridge", f'contact_hook = ["{hook}"]\n' + format_watch("never")), station)
source = write_file("data/trace", os.urandom(10_000))
require_condition(lambda: station.visit_nodes(base) and (base.directory / "delivered/ridge/data/trace").exists(), "the file is delivered")
station.stop_daemon()
require_condition(source.exists, "the first computer keeps the source", 0)

hook.unlink()
shutil.rmtree(station.directory)
station = Node("ridge", "station", "--replace").start_daemon()
require_condition(lambda: any(file["state"] == "accepted" for file in station.list_files()), "the new computer accepts the source", 180)
is_deleted = wait_until(lambda: not source.exists(), 30)
report_verdict(not is_deleted, f"the new computer has deleted the source: {is_deleted}")
