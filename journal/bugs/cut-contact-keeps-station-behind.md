# A cut contact kept a restored station behind

**Found by.** An independent tester (a model), with the case `cut_contact_keeps_restored_station_behind`.

**How it showed.** The first contact after a restore was cut during the payload. `store_behind` stayed after three complete contacts with the same relay.

**Cause.** The cut contact gave the relay the new run, so its next hello no longer showed that it knew the lost store.

**Fix.** The station remembers the run of a relay from which it has received the last record of the lost store's feed. A complete contact with that run ends the catch-up.

**Rejected.** Remembering the hello alone could give a false `done`: a released relay drops the old catalogue even if the cut precedes its return. Another run of the relay may have an empty disk.

**Left.** After a restart of either node between the two contacts, the station waits for a round trip to the base.

**Test.** `TestCatchUpResumesAfterACutContactWithTheSameRunOfARelay`.
