#!/usr/bin/env python3
"""A full station has refused a backlog of watched files. A relay brings the ack that makes room, and an urgent file then
appears in that watch. The backlog is sparse, so it takes time and no space. Uses the harness of test/cases/answers.

Expected (K7, C16): the station scans at least every 10 s, and accepts the urgent file after its settle time of 2 s.
Got: the watch does not scan until the whole backlog is accepted, so the file is not even listed.
CONTROL=1: the station is not full, so it accepts the same backlog without having refused it.
"""

from answers_harness import *

base, relay = Node("base", "base"), Node("truck", "relay")
rule = '[[watch.rule]]\npattern = "alert*"\npriority = "urgent"'
station = Node("volcano", "station", quota=200 * MB, config=format_watch("data", 'settle_time = "2s"', rule))
station.send(make("first.bin", MB if IS_CONTROL else 100 * MB))
trips(1, [relay], [station, base])
make("data/oldest.bin", 110 * MB)
require_condition(lambda: station.files("--state", "accepted" if IS_CONTROL else "refused", "data/oldest.bin"), "oldest.bin waits")
for index in range(300):
    with open(f"data/{index}.raw", "wb") as backlog_file:
        backlog_file.truncate(200 * MB)
time.sleep(8)  # The station refuses or queues the backlog.
meet(relay, station, seconds=3)
time.sleep(3)
require_condition(lambda: station.files("data/*.raw", "--state", "accepted"), "the backlog is not being accepted")

make("data/alert.bin", 1000)
is_accepted = wait_until(lambda: station.files("--state", "accepted", "data/alert.bin"), 25)
states = {file["path"]: file["state"] for file in station.files()}
waiting_count = sum(path.endswith(".raw") and state in ("changing", "refused") for path, state in states.items())
if not waiting_count:
    raise RuntimeError("the backlog has ended too early")
verdict(is_accepted, f"the urgent file is {states.get('data/alert.bin', 'not listed after 25 s')}; {waiting_count} of 300 files still wait")
