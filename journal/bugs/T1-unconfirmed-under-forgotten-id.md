# T1: A restored base never confirmed a file that its station knew under a forgotten ID

`TestPromisesHoldUnderFaults/seed_2` failed 2 of 24 runs with "the hook last ran for" another hash than the path has. A model
traced both histories to the same four steps. A file had its path under the ID X, and its hook was pending in a backup of the
base. The station lost its store, and its watch accepted the same version as Y. The base acked Y as a duplicate, and was then
restored, so that it knew Y only by the ack. In one of the histories the path had gone from A to B and back to A, and the uplink
kept B for good.

## Cause

An unrecorded ack may be that of a newer version, so the base announced X as not current and asked the station to confirm it by a
resend. It asked by ID, and the station answered that it had no record of X. Nothing asked for Y, because the base cannot tell
which of its unrecorded acks belongs to which path. The state was common: two trials used the exemption `forgotten-id` 21 times.
The test failed only if the file had also appeared twice, which that exemption does not cover.

## Fix

The base sends one **confirmation query** to each station that has lost a store. It is a resend query, as `request resend PATTERN`
makes, whose selector has digests of the path, time and hash of each unconfirmed file. The station resends an unrecorded file only if it is
its newest version of the path and has one of those digests. The resend then settles the question as it does for a station that still knows X.

| Option | Outcome |
| --- | --- |
| Ask for every unrecorded ID that causes the gap, as the trace proposed | Not built. Those are all unrecorded IDs of the new store, 413 in the two trials, and each moved file would be delivered twice. |
| One query for each path | Not built. A record holds 64 queries, the station scans its history for each, and a pattern would also fetch a forgotten newer version again. |
| A new kind of record | Not built. Released relays drop it. |
| Digests in one sealed selector | Chosen. Relays carry it unchanged. |

## Cost

A file that an uplink has moved away takes its path once more, because the uplink may have a forgotten version in between. P5 already
has that limit. A station of release 0.3.0 logs that it cannot resolve the query, and the file waits for `accept-versions` as before.

## Tests

`TestEmptiedStationConfirmsAVersionUnderAForgottenID` ends with B at the uplink without the fix. Its first draft failed with the fix too, only because it
stopped one contact before the resend arrived.
