#!/usr/bin/env python3
"""The base pushes a watched directory to a station. The station is later restored from an older backup, as in the runbook.

Expected: the settings are applied again, and the third trip delivers a file from that directory.
Got with release 0.2.0: the directory is no longer watched, its files are not sent, and no node has a warning.
"""

from growth_harness import *

base, station, relay = Node("base", "base"), Node("volcano", "station"), Node("truck", "relay")
trips(1, [relay], [station, base])
station.stop()
subprocess.run(["cp", "-a", "volcano", "backup"], check=True)
station.start()
with open("patch.toml", "w") as file:
    file.write(format_watch())
base.cli("config", "push", "--fleet", "fleet", "--to", "volcano", "patch.toml")
trips(1, [relay], [base, station])
require_condition(lambda: os.path.abspath("data").encode() in read_file("volcano/courier.toml"), "the push was not applied")
trips(2, [relay], [station, base])
station.stop()
os.rename("volcano", "volcano.damaged")
subprocess.run(["cp", "-a", "backup", "volcano"], check=True)
station.start()
make("data/event", 1000)
time.sleep(3 * SETTLE_SECONDS)
trips(2, [relay], [station, base])  # The first trip reports the loss, and the second brings the replay.
wait_until(lambda: os.path.abspath("data").encode() in read_file("volcano/courier.toml") and station.files("--state", "accepted"))
trips(1, [relay], [station, base])
verdict(
    bool(base.out()),
    f"delivered {base.out()}; base warnings {base.warnings()}; station warnings {station.warnings()}",
)
