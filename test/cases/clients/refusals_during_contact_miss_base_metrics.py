"""Refusals and warnings that begin during a contact are not in the report that it carries. CONTROL=1 refuses before the contact."""

import os
import time
from pathlib import Path

from clients_harness import IS_CONTROL, read_station_metric
from node_harness import WORK_DIRECTORY, Node, find_free_port, report_verdict, require_condition, wait_until

os.mkdir("data")
station = Node("station", "station", "--quota", "10MB", config=f'[[watch]]\ndirectory = "{WORK_DIRECTORY}/data"\nsettle_time = "1s"')
base, relay = Node("base", "base"), Node("relay", "relay")
station.start_daemon()
if not IS_CONTROL:
    relay.start_daemon(station)
    require_condition(lambda: station.get_status().get("contacts"), "contact with the station")
for index in range(3):
    Path(f"data/{index}.bin").write_bytes(os.urandom(6_000_000))
require_condition(lambda: sum(file["state"] == "refused" for file in station.list_files()) == 2, "two refusals")
if IS_CONTROL:
    relay.start_daemon(station)
time.sleep(float(os.environ.get("CONTACT_SECONDS", "20")))
relay.run_command("wait", "--until", "contact-done", "--timeout", "60s")
relay.stop_daemon()
status_port = find_free_port()
relay.start_daemon(base.start_daemon(status_listen=f"127.0.0.1:{status_port}"))
require_condition(lambda: read_station_metric(status_port, "refused_files") is not None, "the station's report")
is_reported = wait_until(lambda: read_station_metric(status_port, "refused_files") == 2, 8)
listed_count = sum(file["state"] == "refused" for file in base.list_files())
report_verdict(is_reported, f"base: courier_refused_files={read_station_metric(status_port, 'refused_files')}, "
               f"courier_warning={read_station_metric(status_port, 'warning')}, 'files' lists {listed_count} refused, expected 2")
