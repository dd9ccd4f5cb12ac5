# Another station's relay ended a station's catch-up

**Found by.** An independent tester (a model), with the case `relay_of_other_station_ends_catch_up`.

**How it showed.** After the visit of a drone that had served only another station, `recover` and `wait --until delivered` succeeded at a restored station, although a file was lost.

**Cause.** `isPeerInformed` accepted a peer with any hint of the station. Every relay has the station's profile, but only its own relays get its catalogue and the holdings of its files.

**Fix.** The peer's hello must list the station's feed about itself. If that feed is of the present store, the peer must also bring a profile of the base that the station lacks.

**Rejected.** The first condition alone would accept the drone's second visit, with no trip in between. The order of the visits in the relay's profile shows no trip, because a reconnection extends an earlier visit.

**Cost.** Such a relay needs a round trip to the base, and another one if the contact after it is cut.

**Left, by reading.** The profile may have come through a second relay that does not serve the station yet, or be left over from a first contact that was cut within its records.

**Test.** `TestRelayOfAnotherStationEndsCatchUpOnlyAfterARoundTrip`.
