# The second visit of an empty relay ended a station's catch-up

**Found by.** A model, by reading. A Go test confirmed it.

**How it showed.** A station with a replaced store stopped warning of `store_behind` after two visits of a new relay, which knew nothing of the lost files.

**Cause.** A peer counted as informed if it had any hint of the station. At its second visit the relay had those of the new store.

**Fix.** The peer must have known a run of an earlier store, be the base, or have known the station and have a known path to the base.

**Cost.** If only new relays visit, the warning lasts until one of them has returned from the base.

**Tests.** `TestRelayThatKnowsOnlyTheNewStoreEndsNoCatchUp`.
