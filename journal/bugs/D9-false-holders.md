# D9: relays that cannot deliver counted for `protected`

**Found by.** An independent tester (a model): entries 7 and 12 of the custody report and entry 22 of the answers report.

**Symptom.** A file was protected by relays behind a lost one, and by dead ones after the station's clock fell to 1970.

**Cause.** Hop counts included every relay. A report of unknown age had the time 0, which is after a negative cutoff.

**Fix.** A route counts only over relays that are in service and not overdue. A report of unknown age is never recent.

**Still open.** An emptied relay that serves another station keeps counting:
test/cases/custody/emptied_relay_on_other_route_counts_forever.py.

**Tests.** `TestRelayBehindALostRelayCannotProtect`, `TestRelayStaysOverdueAfterAClockReset`.
