#!/usr/bin/env python3
"""usage: hook.py BINARY FILE_COUNT SHELL_COMMAND [CONCURRENCY]

Delivers files of 1 kB to a base whose delivery hook runs SHELL_COMMAND, such as 'sleep 0.1' or 'rm "$COURIER_DESTINATION"'.
The last line is the files archived per second, from the start of the contact.
"""

import json
import sys
import time

from scale_harness import Node, measure_contact, print_figures, wait_until

file_count = int(sys.argv[2])
config = f"delivery_hook = {json.dumps(['sh', '-c', sys.argv[3]])}"
if sys.argv[4:]:
    config += f"\ndelivery_hook_concurrency = {sys.argv[4]}"
base, station = Node("base", "base", config), Node("station", "station")
for node in (base, station):
    node.start_daemon()
station.send_files(file_count, 1000)
time.sleep(60)  # Until then the guard against restart loops syncs a file for each run.
start = time.monotonic()
figures = measure_contact("to-base", station, base, 3000)
if figures["delivered"] != file_count or not wait_until(lambda: not base.get_local_status().get("unarchived_files"), 3000, 0.1):
    sys.exit(f"the base has not archived all {file_count} files")
files_per_second = file_count / (time.monotonic() - start)
print_figures("hook", files_per_s=files_per_second, base_cpu_us_per_file=1e6 * base.read_cpu_seconds() / file_count)
print(round(files_per_second))
