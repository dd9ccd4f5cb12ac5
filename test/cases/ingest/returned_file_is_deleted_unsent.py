#!/usr/bin/env python3
"""A file that is moved back into a watch, after `send` has replaced its path, is deleted without being sent.

Steps: the watched file sds/trace is delivered and removed. A correction is sent under the same path, and the old version is pruned.
The operator reverts the correction by moving a copy of the original, with its modification time, into the watch.
Expected: the original takes the path again.
Got: the watcher takes it for the old version and deletes it, so that no copy remains.
CONTROL=1 gives the copy a new modification time.
"""

from ingest_harness import *

station, relay, base = start_fleet(format_watch("sds", 'remove_when = "delivered"'))
modification_time = int(time.time()) - 100
original = write_file("first", os.urandom(20_000), modification_time)
write_file("backup", original, None if IS_CONTROL else modification_time)
os.rename("first", "sds/trace")
require_condition(lambda: not os.listdir("sds"), "removal of the watched file")
corrected = write_file("corrected/sds/trace", os.urandom(20_000))
station.run_command("send", "--root", "corrected", "corrected/sds/trace")
require_condition(lambda: read_delivered("sds/trace") == corrected, "delivery of the corrected file")
base.run_command("prune", "--yes", "*")
os.rename("backup", "sds/trace")
require_condition(lambda: not os.listdir("sds"), "removal of the returned file")
is_delivered = wait_until(lambda: read_delivered("sds/trace") == original, 10)
report_verdict(is_delivered, f"the returned file was deleted, {is_delivered=}")
