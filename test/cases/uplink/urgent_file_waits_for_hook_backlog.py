"""An urgent file must not wait for the uploads of all earlier bulk files (docs/station.md: urgent files "go first").

Steps: the delivery hook takes 0.5 s for each file. 120 bulk files are delivered, and then one urgent file.
CONTROL=1 sends one bulk file.
Expected: the hook gets the urgent file after the current run.
Release 0.4.0 gives it that file last.
"""

from node_harness import *

bulk_count, hook_log = 1 if os.environ.get("CONTROL") == "1" else 120, WORK_DIRECTORY / "hook.log"
hook_log.touch()
station = Node("station", "station")
base = Node("base", "base", config=f"""delivery_hook = ["sh", "-c", 'echo "$COURIER_PATH" >>{hook_log}; sleep 0.5']""")
station.start_daemon(base.start_daemon())
Path("archive").mkdir()
for index in range(bulk_count):
    Path(f"archive/{index:07}.bin").write_bytes(os.urandom(1000))
station.run_command("send", "--priority", "bulk", "archive")
require_condition(lambda: len(list(Path("base/delivered").rglob("*.bin"))) == bulk_count, "delivery of the bulk files")
time.sleep(2)
Path("event.bin").write_bytes(os.urandom(1000))
station.run_command("send", "--priority", "urgent", "event.bin")
require_condition(Path("base/delivered/station/event.bin").exists, "delivery of the urgent file")
started_count = len(hook_log.read_text().split())
require_condition(lambda: "event.bin" in hook_log.read_text(), "run of the hook for the urgent file")
preceding_count = max(0, hook_log.read_text().split().index("event.bin") - started_count)
report_verdict(preceding_count <= 2, f"bulk_runs_before_urgent_file={preceding_count}")
