# D11: a restarted station repairs with the indexes of a lost relay (open)

**Found by.** An independent tester (a model): entry 8 of the custody report.

**Symptom.** Two relays hold the indexes 0 to 7, and nothing is delivered.

**Failed attempt.** Avoiding the published indexes of lost relays in `selectRarest` passed a scheduler test, but not the script.
Overriding the policy's indexes did not help either. Both were undone. Whether the restarted station still has those holdings was
not checked.

**Tests.** test/cases/custody/repair_repeats_indexes_after_station_restart.py.
