#!/usr/bin/env python3
"""A station with a new store is full, and has refused small watched files that predate that store. A relay brings the ack that
makes room, and leaves when it is "done". Uses the harness of test/cases/answers.

Expected (K38): the contact waits up to a minute for the station to accept those files.
Got: "done" with a part of them on board, because ScanAndDrain does not wait for archiveQueue.

CONTROL=1: the watch has remove_when, so the same files count as new and use the ordinary queue.
"""

from answers_harness import *

FILE_COUNT = 900
base, relay = Node("base", "base"), Node("truck", "relay")
watch = format_watch("data", 'settle_time = "1s"', 'priority = "bulk"', 'remove_when = "delivered"' if IS_CONTROL else "")
for index in range(FILE_COUNT):
    make(f"data/{index}.bin", 1000)
station = Node("volcano", "station", quota=10 * MB)
station.stop()
shutil.rmtree("volcano/store")
station.cli("recover", "--approve", "new-store")
station.start()
station.send(make("backlog.bin", 9 * MB))
trips(1, [relay], [station, base])
station.stop()
with open("volcano/courier.toml", "a") as settings:
    settings.write(watch)
station.start()
require_condition(lambda: station.status()["refused_files"] == FILE_COUNT, "the files are not refused", 120)

link, start_time = Link(relay, station), time.monotonic()
relay.cli("wait", "--until", "contact-done", "--timeout", "180s")
link.shut()
duration_seconds = time.monotonic() - start_time
# A relay cannot see into a bundle, and has none of its members with fewer than k pieces.
carried_ids = {payload["id"] for payload in relay.files() if payload.get("piece_count", 0) >= payload["required_pieces"]}
carried_count = sum(file.get("bundle_id", file.get("id")) in carried_ids for file in station.files("data"))
verdict(
    carried_count >= FILE_COUNT or duration_seconds >= 60,
    f"done after {duration_seconds:.1f} s with {carried_count} of {FILE_COUNT} files on board",
)
