# E4: a wrong station clock stopped files that must be split

**Found by.** An independent tester (a model): entries 11 and 16 of the custody report.

**Symptom.** The file stayed `relays_too_small` with a station in 1970 or in 2099.

**Cause.** Nodes subtracted another clock's time from their own, and took working relays or a working station for silent.

**Fix.** A visit to a station is no older than the visits listed before it, which bounds the age of its claims. A relay that a
node does not meet is silent only if the base's clock shows that too.

**A clock that is ahead** had two more causes. A split starts only over relays that have reported since its request, and the reports of relays with the base's
time never reach 2099. Confirming by the local arrival time of a profile let pieces leave the station, but the file still did not arrive, and that attempt was undone.
A scheduler test with skewed clocks showed why: it passed with the policy `first` and failed with `utility`. A drone with the station's time dropped the trucks' visits from
its forecast as over a year old, saw no route to the base, and kept its pieces. The rule for aged files did not help, because it adds the age of the base's report.

A node now tells a lead from a blackout by evidence in the profiles, which survives restarts: some node on its route was visited over a day after the time in that
node's newest profile. The split then compares a relay's silence by the base's clock with the request's age by the station's, and the forecast moves the histories of the
base's part of the fleet forward.

**Cost.** While the clock is ahead, the confirmation ignores how long news takes, so a split can start over a relay that has just been lost. It is then planned again.

**Tests.** `TestStationClockAheadKeepsTheRouteOfASplit`, `TestStationWithAClockAheadDeliversASplitFile`; test/cases/custody/station_clock_*_blocks_split.py.
