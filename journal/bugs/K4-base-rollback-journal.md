# K4: A base that had staged a delta could not be rolled back to 0.2.0

A tester, a model, found this as entry 12 of the upgrade report. After a clean stop with nothing pending, release 0.2.0 failed with "malformed encoding" in the staging journal.

## Cause

Release 0.3.0 added fields to the manifest's secret and a type of record, and kept the journal's version. The records of delivered files stay until the journal has doubled.

## Fix

A file record that 0.2.0 cannot decode is written as a block record of the zero ID, which every earlier release skips. The test for that names the old fields, so a later field
is covered too. A start rewrites the journal if 0.3.0 has left such records. The intent of a replacement keeps its type, because a release that skipped it would repeat the
delivery; the base rewrites the journal within a second of it.

The report proposed a rewrite at each clean stop. That leaves the records of pending deltas, and a rollback after a failed trial follows a crash.

## Cost

Release 0.3.0 skips those records too, so after a rollback to it the base pulls the staged pieces of deltas again. The relays and the station keep theirs until the ack.

## Deltas that waited

A base of 0.2.0 cannot open the manifests of newer deltas, so those waited until it was upgraded again (entry 30 of a review of the journal, by a model). The station now treats them like recoded files: once the base's
health report names that release, it sends each version whole under a new ID, expires the original when the copy is protected, and creates no more deltas or increments. The same applies to a replacement, and to a whole
file with a successor, whose manifest asks for a basis. The known test covered only the delta, and a fix for that alone would have left the first version of every chain waiting. The cost is that edits travel whole, and
growing files only as versions, until the base is upgraded. The tests are `TestDeltaIsReissuedForABaseThatWasRolledBack` and `TestChainTravelsWholeAfterTheBaseIsRolledBack`. Their base only reports the old release.

## What remains

A history with an unconfirmed file cannot be read by 0.2.0 either.

## Tests

`TestJournalHasOnlyFileRecordsThatEarlierReleasesCanRead` fails without the fix. The case `base_rollback_fails_after_delivered_delta` starts the real release.
