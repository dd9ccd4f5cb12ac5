#!/usr/bin/env python3
"""An older push replaces nothing of a newer one, and `init node` gives a later node its programs (O21, O24).

Steps: the base pushes the directory tool/, with a program and calibration.csv. Then it pushes a corrected tool/calibration.csv
together with a new file. The station's computer is replaced.
Expected: the new computer has the corrected file or, because it is not executable, none.
Got: it has the superseded file for good, and no node warns.
Control: the correction is pushed alone.
"""

from push_harness import require_applied, wait_for_result
from upgrade_harness import IS_CONTROL, WORK_DIRECTORY, Node, read_file, report_verdict, write_file

base, station = Node("base", "base").start_daemon(), Node("ridge", "station").start_daemon()
write_file("tool/run.sh", "#!/bin/sh\n", 0o755)
calibration = write_file("tool/calibration.csv", "superseded")
require_applied(base, base.push_files("ridge", calibration.parent)[0], station)
calibration.write_text("corrected")
correction = base.push_files("ridge", "--root", WORK_DIRECTORY, calibration, *([] if IS_CONTROL else [write_file("notes.txt", "new")]))[0]
require_applied(base, correction, station)

station.stop_daemon()
replacement = Node("ridge", "station", "--replace", directory_name="replacement").start_daemon()
replacement.visit_nodes(base, base)
result = wait_for_result(base, correction, replacement)
content = read_file(replacement.directory / "inbox/tool/calibration.csv")
report_verdict(content != b"superseded", f"content={content!r}; correction: {result}; warnings: {base.list_warnings() + replacement.list_warnings()}")
