# D11: a restarted station repaired with the indexes of a lost relay

**Found by.** An independent tester (a model): entry 8 of the custody report.

**Symptom.** Two relays held the indexes 0 to 7, and nothing was delivered.

**Wrong guess.** The report blamed `selectRarest`, which ignores relays that are marked lost. Avoiding their published indexes passed a scheduler
test, but not the script, and neither did overriding the policy's indexes.

**Cause.** `courier files` showed no holder even before the restart. The link was cut before the relay's holdings came back, so only the station's set of issued
indexes, which is in memory, knew of those pieces. The mark played no part.

**Fix.** The station's profile is durable, and lists which visits were cut or left open by a crash. For a file of an earlier run, the station treats as issued what any
relay has published, and k further indexes for each such visit since the file's acceptance. It skips those further ones only while the relay of some such visit has not
returned, so a single shuttle still gets data pieces. Storing the set itself would cost a write before each offer.

**Cost.** After a restart that follows a cut contact, older files travel as parity, which takes CPU time at the station and the base. A power loss within a
moment of the contact's start can still lose the visit; a repeated index then costs one more trip.

**Tests.** `TestRestartedStationRepeatsNoIssuedIndex`, `TestRestartedStationIssuesDataPiecesOfNewFiles`;
test/cases/custody/repair_repeats_indexes_after_station_restart.py.
