#!/usr/bin/env python3
"""Three ordinary renames of an unfinished file still leave its day incomplete. Uses the harness of test/cases/ingest.

Expected: once its successor under another path is delivered, an unfinished version makes no day incomplete.
Steps: three open files are delivered unfinished, appended to, closed and renamed. The first gets its length written into its header,
as a WAV file does. The second moves to another watched directory. The third is renamed while the daemon is stopped.
Got: every byte is delivered, and the day stays incomplete with "3 files delivered only unfinished".
Cause: only a later version of the same path ends the state of an unfinished version.
CONTROL=1: the three files get the same writes, but keep their paths.
"""

from ingest_harness import *

station, relay, base = start_fleet(format_watch("data") + format_watch("done"))
files = {name: open(f"data/{name}.active", "wb", buffering=0) for name in ("header", "moved", "stopped")}


def finish_file(name: str, directory: str = "data") -> str:
    files[name].write(os.urandom(5000))
    files[name].close()
    if IS_CONTROL:
        return f"data/{name}.active"
    os.rename(f"data/{name}.active", f"{directory}/{name}.wav")
    return f"{directory}/{name}.wav"


def wait_for_delivery(path: str) -> None:
    require_condition(lambda: read_delivered(path) == read_file(path), f"the delivery of {path}")


def list_incomplete_days() -> list[str]:
    return [day["reason"] for day in parse_json_lines(run_client(base, "files", "--by-day", "--json").stdout) if day["state"] == "incomplete"]


for file in files.values():
    file.write(os.urandom(100_000))
for name in files:
    wait_for_delivery(f"data/{name}.active")
os.pwrite(files["header"].fileno(), b"size", 4)
wait_for_delivery(finish_file("header"))
wait_for_delivery(finish_file("moved", "done"))
station.stop_daemon()
last_path: str = finish_file("stopped")
station.start_daemon()
wait_for_delivery(last_path)
report_verdict(wait_until(lambda: not list_incomplete_days(), 15), f"incomplete days: {list_incomplete_days()}")
