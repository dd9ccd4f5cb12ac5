# D9: relays that cannot deliver counted for `protected`

**Found by.** An independent tester (a model): entries 7 and 12 of the custody report and entry 22 of the answers report.

**Symptom.** A file was protected by relays behind a lost one, and by dead ones after the station's clock fell to 1970.

**Cause.** Hop counts included every relay. A report of unknown age had the time 0, which is after a negative cutoff.

**Fix.** A route counts only over relays that are in service and not overdue. A report of unknown age is never recent.

**An emptied relay on another route.** A truck that lost its store and then served another station kept counting at its first one. Gossip
withholds a third relay's hints from a peer that shares no station with it. So the new incarnation, which would have withdrawn the old holdings,
never left the base, while the base's visits kept the truck from becoming overdue. A relay now stays related to any peer whose summary lists a hint of it
about one of that peer's stations. A relay that never knew the truck gets the stale holdings from the station, and the correction from the base.

The report proposed to send the profile to every peer that knows an older incarnation. That was not built: a new relay learns of all relays at
the base, and vehicles restart daily, so every relay would have kept receiving every profile. The correction needs upgraded relays between the base and the station.

**Tests.** `TestRelayBehindALostRelayCannotProtect`, `TestRelayStaysOverdueAfterAClockReset`, `TestEmptiedRelayOnAnotherRouteStopsCounting`;
test/cases/custody/emptied_relay_on_other_route_counts_forever.py.
