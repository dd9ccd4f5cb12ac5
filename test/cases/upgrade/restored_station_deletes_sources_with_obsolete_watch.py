#!/usr/bin/env python3
"""A restored station must get its pushed watch back, and delete nothing under a `remove_when` that a later push had ended (O21, O24).

Steps: after a backup of the station, the base pushes a watch with remove_when = "accepted", a contact_timeout, and the watch with
remove_when = "never". A file is delivered, and its source stays. The station is restored from the backup, and has one contact.
Expected: it keeps the source, and later delivers a new file from that directory.
Got: it applies the first watch during the trial of the second push, and deletes the source.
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
station.visit_nodes(base)
station.stop_daemon()
shutil.copytree(station.directory, WORK_DIRECTORY / "backup")
station.start_daemon()
base.push_settings("ridge", format_watch("never" if IS_CONTROL else "accepted"))
base.push_settings("ridge", 'contact_timeout = "20s"')
require_applied(base, base.push_settings("ridge", format_watch("never")), station)
source = write_file("data/trace", os.urandom(10_000))
require_condition(lambda: station.visit_nodes(base) and (base.directory / "delivered/ridge/data/trace").exists(), "the file is delivered")
station.stop_daemon()
require_condition(source.exists, "the first computer keeps the source", 0)

shutil.rmtree(station.directory)
shutil.copytree(WORK_DIRECTORY / "backup", station.directory)
station.start_daemon()
require_condition(lambda: station.visit_nodes(base) and (station.directory / "push.state").exists(), "the replay has arrived")
wait_until(lambda: not source.exists(), 30)
write_file("data/event", "content")
is_watched = wait_until(lambda: station.visit_nodes(base) and (base.directory / "delivered/ridge/data/event").exists(), 180)
report_verdict(source.exists() and is_watched, f"the source exists: {source.exists()}; a new file is delivered: {is_watched}")
