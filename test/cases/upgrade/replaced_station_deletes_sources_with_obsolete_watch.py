#!/usr/bin/env python3
"""A station's new computer deletes sources under a `remove_when` that a later push had ended (O21, O24).

Steps: the base pushes a watch with remove_when = "accepted", then a contact_timeout, then the watch with remove_when = "never". All
are applied. A file is delivered, and its source stays on the data disk. The station's computer is replaced, with `init node --replace`.
Expected: the new computer runs with the newest settings, and keeps the source.
Got: it replays every push of settings as a trial. The second needs a contact, so the first watch is in effect until a relay calls,
and deletes the local archive.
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
base.push_settings("ridge", 'contact_timeout = "20s"')
require_applied(base, base.push_settings("ridge", format_watch("never")), station)
source = write_file("data/trace", os.urandom(10_000))
require_condition(lambda: station.visit_nodes(base) and (base.directory / "delivered/ridge/data/trace").exists(), "the file is delivered")
station.stop_daemon()
require_condition(source.exists, "the first computer keeps the source", 0)

shutil.rmtree(station.directory)
station = Node("ridge", "station", "--replace").start_daemon()
require_condition(lambda: any(file["state"] == "accepted" for file in station.list_files()), "the new computer accepts the source", 180)
is_deleted = wait_until(lambda: not source.exists(), 30)
report_verdict(not is_deleted, f"the new computer has deleted the source: {is_deleted}")
