# Which special cases for releases before 0.4.0 remain

Nodes [refuse](refusing-old-releases.md) peers older than 0.4.0. I searched for the release numbers and for words such as "earlier release", and
expected most of the 160 lines to go. Few did: an old station behind a relay of 0.4.0 is not a peer, so its pieces and records still arrive, and the formats are frozen.

## Deleted

| Case | Served |
| --- | --- |
| The base rewrote its journal after each replacement, and after reading a plain record of an extended secret | A rollback to 0.2.0. The record of a delivered replacement may now outlast a restart, which drops it because its staged files are gone. |
| Commands sent a filtered request to an endpoint of its own | A daemon of 0.2.0, which ignored the filter. |
| A station kept a refused increment only for a base with a basis report | A base of 0.2.0. |
| Two messages that asked for an upgrade from 0.3.0 | The warning `peer_outdated` names such a node. |
| The unit of 0.2.0 in the endurance test | A node of 0.2.0. |
| The promise check spared a released node three rules, and parts of the workload such as open files, repeats and resends | The bugs of 0.1.0. Six upgrades from 0.4.0 (`-seed 600 -trials 6`) pass without that. |

## Kept

| Code | Reason |
| --- | --- |
| `base/{coverage,omissions,resend}.go`, `placement/request.go`, the refills and unchained deltas of `base/store`, the last fallback of `push/status.go` | They read what an old station or store wrote. |
| The journal's extended file record, `markSharedPayload`, the padded last segment of a spool file, `KindWatches` | Each was added for an old reader, but is now what 0.4.0 and 0.5.0 store. |
| `api.IsOutdatedClient`, and the daemon's `filtered-request` endpoint | A pushed upgrade leaves the old commands installed. Without the first, `recover` of 0.3.0 expires a protected file. Commands of 0.4.0 call the second. |
| A station recodes no photo before it has the base's health report | It was for a base of 0.2.0, but the report now also gives the decoding rate. I did not measure recoding without it. |
| `recover` lists lost uploads only after delivery has resumed | It was for relays that dropped the news of uploads. Acks that such a relay stored before its upgrade still lack that news. |
