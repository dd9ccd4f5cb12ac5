# H2: A resend stayed in `versions/` beside an empty path

Testers, all models, found this as entry 6 of the history report and entries 12 and 13 of the recovery report. The base lost unarchived files and
asked for their second copies. If the station had been moved to another disk, or had expired a later version, every copy went to `versions/` and
was uploaded as not current. `recover` printed `done`, and nothing warned.

## Cause

A resend has one bit for "this is the newest version". The station clears it whenever it cannot tell, and the base read the cleared bit as "a newer
version was delivered". Only the base knows what was delivered.

## Fix

The base judges such a resend like the file that it repeats. It takes the path unless a newer version is recorded or listed as delivered. If a restored
base cannot rule one out, it is unconfirmed. The station is unchanged, so the fix also works with stations of release 0.3.0.

Two things made this more than a deleted line. The search for a gap assumed that the resend of a settled file is the newest version, and
would have given old data the path at the next review. And a request can name an earlier resend, whose ID is later than versions that are newer
than its content. So the base follows that chain to the original, through its history and then through the repeats of the version list, and stores the
resulting position in the entry.

| Where to store it | Outcome |
| --- | --- |
| A new flag of the entry | Release 0.3.0 would reject the whole history after a rollback. |
| A set of IDs beside the history | It has no room for the position, and is not in the journal's intents or the copy of an unconfirmed entry. |
| The origin field, which was always empty at the base | Chosen. |

Comparing version numbers instead of positions was rejected, because the base raises them.

## What remains

My first version made `TestRecover/resend_that_became_a_duplicate` hang. There both nodes are restored, and the base has an ack that the station has forgotten too. No node can
then confirm the resend, and an unconfirmed file is never archived. With such an ack, the resend is therefore late as before, and its path stays empty.

## Cost

An old version can have the path until its pending successor arrives. If both the station was moved and the base restored, the files wait for
`accept-versions`, with a warning.

## Tests

`TestOldResendTakesThePathUntilANewerVersionArrives` and `TestOldResendAtARestoredBaseIsJudgedByItsOriginal` fail without the fix. The row "resend of an
old version" of `TestEveryDecision` asserted the bug, and is replaced by four rows. The cases are `moved_station_resends_as_old`,
`expired_successor_empties_path`, `moved_station_resend_leaves_path_empty` and `resend_after_expired_successor_leaves_path_empty`.

**Since the [import](../restore-by-import.md).** A resend that may not be the newest version now waits, with a warning. The tests above are no longer expected to fail.
