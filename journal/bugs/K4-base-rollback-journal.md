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

## What remains

A base of 0.2.0 cannot open the manifests of newer deltas, so those wait until it is upgraded again. The station would have to send each whole under a new ID, as it does
for recoded files, and to cut no increments meanwhile. That was not built, and `TestDeltaIsReissuedForABaseThatWasRolledBack` is expected to fail.
A history with an unconfirmed file cannot be read by 0.2.0 either.

## Tests

`TestJournalHasOnlyFileRecordsThatEarlierReleasesCanRead` fails without the fix. The case `base_rollback_fails_after_delivered_delta` starts the real release.
