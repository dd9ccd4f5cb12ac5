"""'expire --yes' of an existing path with brackets also expires what it matches as a glob. CONTROL=1 uses parentheses."""

import os

from clients_harness import IS_CONTROL
from node_harness import Node, report_verdict

target = "camera/frame(1).jpg" if IS_CONTROL else "camera/frame[1].jpg"
station = Node("station", "station").start_daemon()
for path in target, "camera/frame1.jpg":
    station.send_file(path, os.urandom(1000))
station.run_command("expire", "--yes", target, check=False)
states = {file["path"]: file["state"] for file in station.list_files()}
report_verdict(states["camera/frame1.jpg"] == "accepted", f"after expire {target}: {states}")
