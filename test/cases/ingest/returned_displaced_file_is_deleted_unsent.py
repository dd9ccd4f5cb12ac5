#!/usr/bin/env python3
"""A file that is moved back into a watch, after `send` has put a file in the place of its directory, is deleted unsent.

Steps: the watched file sds/run/trace is delivered and removed. `send` delivers the file sds/run from another directory.
The operator moves a copy of the original, with its modification time, into the watch.
Expected: the original takes its path again, as it does with `send`, or stays in the watch.
Got: the watcher takes it for the delivered version and deletes it. Its path stays empty (H1 again).
CONTROL=1 gives the copy a new modification time.
"""

from ingest_harness import *

station, relay, base = start_fleet(format_watch("sds", 'remove_when = "delivered"'))
modification_time = int(time.time()) - 100
original = write_file("first/trace", os.urandom(20_000), modification_time)
write_file("backup", original, None if IS_CONTROL else modification_time)
os.rename("first", "sds/run")
require_condition(lambda: not os.listdir("sds/run"), "removal of the watched file")
archive = write_file("other/sds/run", os.urandom(20_000))
station.run_command("send", "--root", "other", "other/sds/run")
require_condition(lambda: read_delivered("sds/run") == archive, "delivery of the file that displaces the directory")
os.rename("backup", "sds/run/trace")
require_condition(lambda: not os.listdir("sds/run"), "removal of the returned file")
is_delivered = wait_until(lambda: read_delivered("sds/run/trace") == original, 10)
report_verdict(is_delivered, f"the returned file was deleted, {is_delivered=}; versions: {list_tree('base/versions')}")
