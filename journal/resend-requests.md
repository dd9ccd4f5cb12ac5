# Who asked for a resend

This supersedes the handling of resends in [delivery-decision.md](delivery-decision.md).

## Problem

The [simulation](deterministic-simulation.md) repeated a delivery in 30 of 135,500 histories, left 4 requests unanswered, and gave 2
repeated sends a new ID. Real trial 1503 also repeated a delivery. I reduced each trace to the events of one path, its IDs, and the
faults of its station and the base. That left 10 to 60 lines, which showed every cause but one without any print statement.

| Cause | Seeds | What the trace showed |
| --- | --- | --- |
| A restored base asks for an unconfirmed version. A newer one exists, and the station answers from its kept copy. The base writes every old resend. | 706229, 711312, 506085, 14 more, and trial 1503 | "accepted a requested file again" without an operator's request |
| A second ID of the latest version is written, because a version *after* both may have been delivered. | 558166, 558808, 565371, 579864 | A raised priority, then a newer version, a restore and `confirm` |
| One request selects two IDs of one version, and gets two answers. | 552980, 553395 | "request resend: 2 files" |
| A crash leaves the occupant linked into `versions/`. The restored base does not know its ID, and links it under another name. | 517526, 590712, 703259 | Three names of one inode |
| The base loses the station's answer with its store, and suspects a gap after a file that it has delivered itself. | 585395 | The restore precedes the file. |
| The harness recorded a delivery after the restore that forgot it. | 702194 | An appearance at the instant of the restore |
| The station's operator expires a resend. A second request leaves the set of requested IDs unchanged. | 705240, 584995, 591358 | Request, expiry, request |
| `request resend` reports success for an abandoned growing file, which no station can send. | 704033 | The ID of a part among the requested files |
| A station takes the expiry of its own abandoned inquiry for a file that a restored disk image has lost. | 703705; probably 564159 | Nothing. A print of the gaps named a file of another path. |

The first cause came from two features that were built apart. Confirmation relied on "a station resends only a newest version", and
kept copies ended that. The base then had four special cases that each guessed who had asked.

## Decision

The request record has one set of IDs for the operator and the base, and its bytes are released. I compared the options by the traced
cases, and built only the last.

| Option | Defect |
| --- | --- |
| A new record for the base's own question | Released relays drop it, and a released station needs the old one. |
| Do not ask while the version list shows a later version | A later version can follow the list. |
| Write a resend only if its file is missing | An uplink makes every file missing. |
| Write a resend only if the base has a record of an operator's request | A restore or an upgrade loses that record, and the answer would be dropped. |
| **Write it unless a recorded copy accounts for it, and no operator has asked since that copy** | Chosen: `placement.IsRequested`. |

A copy accounts for a resend if it was ever unconfirmed, is itself a written resend, or was written under a later ID. `request resend` adds the present copies of the
version to a set that only grows. The next written copy is not in that set, so its history entry ends the request, and no second write
has to be atomic with it. A dropped old resend gets the version number 0, because other duplicates confirm a version as the newest.

A request now follows its version and not its ID.

- The station compares contents, so a second ID of the version no longer counts as a newer version. A resend has the version's
  modification time, and not that of a source that was touched since (566765).
- The base moves a request to the ID that a station with a new store gives the version.
- An expiry ends a request, and `request list` says so. Otherwise the station's operator could never free the quota. If the request was
  repeated, the base asks once for the expired ID, because no node can tell whether the repetition or the expiry came first.

Reading for the same kind found two more faults: an operator's request for an unconfirmed version was answered with a duplicate, and
the confirmation withdrew it.

After the change, 4,000 histories with restores of the base, requests and watches had no repeat and no unanswered request. Two
sweeps of 1,000 with lost disks each found one more. A base that had lost its disk wrote a forgotten version under its second ID, and then
wrote the resend too; that is the third kind of copy above. And a request was lost if the station had lost its store and then expired the new ID.

Later runs lost two more requests. In 2401234 the station lost a second store, and the moved request did not count as an operator's. In
real trial 1600 a station's clock went back 13 days before it lost its store. The new ID had the lower version number, so `request resend`
took it for an old version. It now uses the order of runs, as delivery does.

In 1304984 the base lost its store, got a request and restarted before any contact. A relay then returned the lost store's requests, whose
gossip generation was higher, and they replaced the new one. The base now orders its own request records by its lineage. I rejected
their union, because it would revive cancelled patterns.

## The gap ends at the candidate

Only another content *between* two IDs makes the second a revert. The version list now marks the IDs that repeat their predecessor, so
that a forgotten duplicate is no gap either. A field in the manifest would also work without a list, but a chain of three IDs needs it
in both histories, which release 0.2.0 could then not read after a failed upgrade.

## Many requests

Each resend of a kept copy scanned all sources twice, and then recomputed the layers of all copies. An index by path now exists while
requests are answered, and layers are collected once a second, or when space is short. One run each, in memory on 2 loaded cores
(`go test -v -run ResentOnce ./internal/station/store -kept-copies 5000`):

| 5,000 requests | Before | After |
| --- | --- | --- |
| First answers, which gain from both changes | 35.7 s | 3.5 s |
| Already answered, which gain only from the index | 2.4 s | 0.12 s |

## Not solved

A request stays unanswered if the station has lost its store, and a restored base has forgotten the version's new ID and has not yet heard
its ack. `request list` then says that the station has no record of the file. A second request by path also selects among unrecorded
deliveries. The base does not make that one by itself, because it could select another version.

A station reported only 1,000 unavailable files, so `recover` waited for the others. It now reports the rest with short reasons, until its
record of 2 MiB is full. By calculation that is after 45,000 to 65,000 files, and `recover` still waits for any beyond those.

## Wrong guesses

- The earlier analysis called 517526 an error of the rule. An uplink that copies `versions/` does upload that file once more.
- I expected the new IDs to come from the order of runs, as both seeds had a restored station.
- My first search for an earlier answer used the history's index of contents, which omits expired files. The station then repeated
  every expired resend at once. The test without a second request caught it.
- For 585395 I saved the set of recorded files at each takeover. I removed it before its commit, because a replica of the station's answer
  beside the staged files closes that case and others.
