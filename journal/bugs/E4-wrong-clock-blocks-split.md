# E4: a wrong station clock stopped files that must be split

**Found by.** An independent tester (a model): entries 11 and 16 of the custody report.

**Symptom.** The file stayed `relays_too_small` with a station in 1970 or in 2099.

**Cause.** Nodes subtracted another clock's time from their own, and took working relays or a working station for silent.

**Fix.** A visit to a station is no older than the visits listed before it, which bounds the age of its claims. A relay that a
node does not meet is silent only if the base's clock shows that too.

**Still open.** With a clock that is ahead the route is now found, but the file stays at the station.

**Tests.** `TestStationClockAheadKeepsTheRouteOfASplit`; test/cases/custody/station_clock_*_blocks_split.py.

**Failed attempt.** Confirming a split by the local arrival time of each relay's profile let pieces leave the station, but the
file still did not arrive. It was undone.
