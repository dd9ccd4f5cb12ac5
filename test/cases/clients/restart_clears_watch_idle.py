"""A restart resets the idle time of a watch whose instrument has written nothing. CONTROL=1 omits the restart."""

import os
import time

from clients_harness import IS_CONTROL, read_station_metric
from node_harness import WORK_DIRECTORY, Node, find_free_port, report_verdict, require_condition

os.mkdir("data")
station = Node("station", "station", config=f'[[watch]]\ndirectory = "{WORK_DIRECTORY}/data"\nsettle_time = "1s"\nmax_idle_time = "15s"')
status_port = find_free_port()
station.start_daemon(status_listen=f"127.0.0.1:{status_port}")
require_condition(lambda: "watch_idle" in station.list_warnings(), "watch_idle")
previous_age = read_station_metric(status_port, "newest_file_age_seconds")
if not IS_CONTROL:
    station.stop_daemon()
    station.start_daemon(status_listen=f"127.0.0.1:{status_port}")
time.sleep(3)
age, warnings = read_station_metric(status_port, "newest_file_age_seconds"), station.list_warnings()
report_verdict("watch_idle" in warnings, f"newest_file_age_seconds went from {previous_age} to {age}, warnings {warnings}")
