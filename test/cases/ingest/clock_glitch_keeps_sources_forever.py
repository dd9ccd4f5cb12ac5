#!/usr/bin/env python3
"""After the station's clock was briefly ahead, remove_when never deletes the sources that were in remove_after.

Steps: a file is accepted with the correct clock, under remove_when = "accepted" and remove_after = "1h". The clock jumps 19 years
ahead for a few scans, and is corrected. 30 days pass, with a restart.
Expected: the source is deleted after an hour, "also if the clock is set meanwhile" (docs/configuration.md).
Got: the watcher has saved a start of remove_after in 2046, and keeps the source without a warning.
CONTROL=1 has no jump.
"""

from growth_harness import *

error_seconds = 0 if os.environ.get("CONTROL") == "1" else 19 * YEAR
Node("base", "base", start=False)
station = Node("ridge", "station", clock=True, config=format_watch('remove_when = "accepted"', 'remove_after = "1h"'))
wait_for_acceptance(station, [make("data/frame", MB)])
for step_seconds in (error_seconds, -error_seconds):
    station.step(step_seconds)
    wait_until(lambda: advance(5), 4)
station.stop()
advance(30 * DAY)
station.start()
is_removed = wait_until(lambda: advance(60) or not os.listdir("data"), 15)
verdict(is_removed, f"{is_removed=} after 30 days")
