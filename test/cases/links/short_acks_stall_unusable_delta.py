#!/usr/bin/env python3
"""The base is restarted every night, its station imports a short ack every day, and the truck needs a night for the trip.
The base has lost the earlier content of an edited file, so it cannot use the delta.

Expected (B6, C27, O36): the station sends the version whole, in one more round trip.
Got: the file never arrives. Each short ack makes the station and the truck discard the base's report of the unusable delta,
which is from the base's previous run.
CONTROL=1: the base is restarted, but no short ack is imported.
"""

from links_harness import *

base, relay, station = Node("base", "base", clock=True), Node("truck", "relay", clock=True), Node("volcano", "station", clock=True)


def send_edit(offset: int) -> None:
    with open("log.db", "r+b") as file:
        file.seek(offset)
        file.write(os.urandom(100))
    station.send("log.db")


def has_newest_version() -> bool:
    return base.out() == ["volcano/log.db"] and filecmp.cmp("log.db", "base/delivered/volcano/log.db", shallow=False)


station.send(write_file("log.db", MB))
trips(1, [relay], [base, station, base, station])
send_edit(1000)
trips(1, [relay], [station, base, station])
send_edit(500_000)
if not station.files()[-1].get("saved_bytes"):
    raise RuntimeError("setup failed: the version is not a delta")
os.remove("base/delivered/volcano/log.db")  # An uplink has taken it.
basis_paths = [os.path.join("base/basis", name) for name in base.out("base/basis")]
if not basis_paths:
    raise RuntimeError("setup failed: the base has no basis file")
for path in basis_paths:
    with open(path, "r+b") as file:
        file.seek(200_000)
        file.write(bytes(4096))

for trip_count in range(1, 9):
    meet(relay, station)
    advance_clocks(12 * HOUR)
    link = Link(relay, base)
    time.sleep(1.2)
    link.wait()
    link.close()
    if has_newest_version():
        break
    base.stop()
    base.start()
    advance_clocks(12 * HOUR)
    if not IS_CONTROL:
        transfer_short_ack(base, station)
    link = Link(relay, station)
    time.sleep(2)  # The station reviews its deltas once a second.
    link.wait()
    link.close()
verdict(has_newest_version(), f"after {trip_count} round trips: {[(file['state'], file.get('reason_code')) for file in base.files()]}; warnings: {base.warnings() + station.warnings()}")
