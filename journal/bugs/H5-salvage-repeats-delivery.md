# H5: `recover --salvage` repeated a delivery

**Found by** an independent tester (a model): entries 9 and 21 of the recovery report.

**Symptom.** After a crash during a delivery, or with a zeroed delivery log, a salvaged base delivered a file a second time.

**Cause.** The salvage moved the original lineage with the log, so the base took its history for complete. It left `staging/`
behind, whose journal has the intent of an interrupted delivery.

**Fix.** The salvage also moves `staging/` and `growing/`, and marks the lineage as restored before it moves anything. Doing so only
for a damaged log was rejected, because a log that was cut at a record's end looks intact.

**Cost.** A salvaged base needs a round trip, and perhaps `resume`, like any restored one.

**Tests.** `TestRecover/salvaged_delivery_log` and the two `salvage_*` cases.
