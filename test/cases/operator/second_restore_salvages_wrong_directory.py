#!/usr/bin/env python3
"""The runbook's restore, used for a second incident, salvages the directory of the first incident.

Steps: the base is restored by the runbook with `--salvage "$NODE.damaged"`. Another file is delivered
and acked, its source is deleted, and a new backup is taken. The same commands are then used again.

Expected: the commands work as written (O40), and `--salvage` restores the delivered files and the whole history (O7).
Got: `mv` exits 0 and nests the node in NODE.damaged/. `recover` says "nothing to salvage" and exits 0, and the base runs with
an empty output tree, although every file is intact one directory below.
CONTROL=1: the first NODE.damaged is renamed before the second incident, which the runbook does not mention.
"""
from pathlib import Path

from operator_harness import IS_CONTROL, SOURCE_DIRECTORY, Node, generate_content, list_tree, report_verdict, require_condition

base, station, truck = Node("base", "base"), Node("station", "station"), Node("truck", "relay")
damaged_directory = Path(f"{base.directory}.damaged")
for name in ("first", "second"):
    station.send_file(name, generate_content())
    truck.visit_nodes(station, base, station)
    require_condition((base.directory / "delivered/station" / name).exists, f"{name} is delivered", 10)
    (SOURCE_DIRECTORY / name).unlink()
    base.run_command("backup", f"{name}-backup")
    if IS_CONTROL and damaged_directory.exists():
        damaged_directory.rename("first-incident")
    base.restore_backup(f"{name}-backup", "--salvage", damaged_directory)
    truck.visit_nodes(base, station, base)
    base.run_recover("--approve", "resume")
paths = list_tree(base.directory / "delivered")
report_verdict(paths == ["station/first", "station/second"], f"the output tree has {paths}")
