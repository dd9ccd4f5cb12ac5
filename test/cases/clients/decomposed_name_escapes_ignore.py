"""Watch patterns miss a name in Unicode's decomposed form, so an ignored file is sent and deleted. CONTROL=1 uses composed names."""

import unicodedata
from pathlib import Path

from clients_harness import IS_CONTROL
from node_harness import WORK_DIRECTORY, Node, report_verdict, require_condition, wait_until

form = "NFC" if IS_CONTROL else "NFD"
private_file = Path(unicodedata.normalize(form, "data/priv\u00e9/notes.txt"))
urgent_file = Path(unicodedata.normalize(form, "data/s\u00e9ismes/event.bin"))
for path in private_file, urgent_file:
    path.parent.mkdir(parents=True)
    path.write_text(path.name)
station = Node("station", "station", config=f"""[[watch]]
directory = "{WORK_DIRECTORY}/data"
settle_time = "1s"
remove_when = "accepted"
ignore = ["priv\\u00e9"]
[[watch.rule]]
pattern = "s\\u00e9ismes"
priority = "urgent"
""").start_daemon()
require_condition(lambda: not urgent_file.exists(), "removal of event.bin")
is_deleted = wait_until(lambda: not private_file.exists(), 5)
priorities = {Path(file["path"]).name: file.get("priority") for file in station.list_files() if file["state"] == "accepted"}
report_verdict(not is_deleted and priorities == {"event.bin": "urgent"}, f"ignored source deleted={is_deleted}, accepted={priorities}")
