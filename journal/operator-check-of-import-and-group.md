# An operator's check of the import and the base group

A model that had written neither followed the manual on real processes, on a 32-core VM with a load of 70 to 240.

## Restore by import

| Trial | Runs | Result |
| --- | --- | --- |
| Random histories of 26 steps: backups of any age and disk images, kept or lost output disks, bundles, copying and moving hooks with outages, an uplink without a hook, kills, a restored or wiped station, and nodes of 0.4.0 that are upgraded on the way | 70 | No older version at a path or at the uplink. With an intact station, nothing was lost or repeated, and `recover` finished without an acceptance. With a lost station, two runs lost files whose every copy was destroyed, one repeated a watched file, and requests for forgotten files stayed listed as `unavailable`. The manual describes those limits. |
| 60,060 forgotten rows, an old version on a late relay, one kill of the station and 14 of the base during the contacts that bring the export | 2 | Every row once, no file repeated, the relays empty. The kills were timed at random, so none is known to have hit the import itself. |
| `history_check.py` with store losses, seeds 9101 to 9140 and 9201 to 9215 | 55 | 46 passed. |

Of the nine failures:

- Five (9123, 9135, 9137, 9139, 9206) list a former duplicate as a delivery, which `recover` then fetches into `versions/`. I traced three of them. The station's row does not
  say that the lost base dropped the file. The base imports it as a delivery while the original awaits the hook, because a restored station may have lost a version in between.
- Two (9129, 9201) are the known kill of a station on a full disk, which can also list acked files as `source-lost`.
- One (9202) was an export above a relay's quota, which the check did not know yet.
- One (9208) has such duplicates too, and expired an unprotected version of a growing file that was lost with its station. The pieces of that version sufficed, so its predecessor is the likely cause. That is not confirmed.

### The changed tests

Most are as strict, or stricter: an intact station no longer excuses a missing hook. The deleted ones tested provisional uploads and confirming resends, which are gone. Two were weaker:

| Change | Repair |
| --- | --- |
| The exemption `unconfirmed` came to cover a watched file that still exists. Without that, 6 of 300 histories with watches and both losses fail, and so does seed 52. | It is a separate exemption, `unconfirmed-watch`, with an expected failure. The product still needs the operator there. |
| The mutant `lost-resend-unreported` was deleted, although its safeguard stays for a base of 0.4.0. | A test of the station catches it. |

## Base group

Each member had its own network namespace and tmpfs ([harness](../test/cases/group/group_harness.py)). Members on one loopback had hidden that `disk sync` needed the leader's machine.

| Find | Outcome |
| --- | --- |
| A new leader exited with `address already in use`, and a full one stalled for a minute. | Already fixed in 163f5e02 |
| A new disk got a damaged file from its one source, and missed a file that only the third tree had. | Fixed in 17954f73 |
| `verify` on a follower read the leader's tree, and called the follower's damaged file intact. | The follower hashes its own files against the leader's list. |
| 30 of 600 listings through a follower ended with `the node is not running`. | 0 of 600 with full duplex. The server had closed the request's body while the proxy read it. |
| `disk sync` failed on a follower. | The disk dials the member. |
| After a lost quorum, a member that was behind said that the unreachable ones lacked every file. | It says `unknown`. |
| A relay stayed with a paused leader for over 60 s, in 4 of 15 runs. | No stall in 55 pauses, and at most 3.5 s until the next ack. |
| A member with a new store and its old tree keeps files that the hook has removed. | Open. They look like the only copies of an archive. 0f6a408c keeps them out of `versions/`. |

My first guess for the paused leader was a long timeout, derived from a handshake that had waited for an election. A trace showed 10 s on both sides. The kernel of the stopped process
acknowledged the relay's trickle of gossip, and that counted as a sign of life. It now counts only while bytes are queued.

What held:

- 27 runs with about 400 faults on three or five members under load: kills of one or all, stops, pauses, isolation, one-way loss, blocked dials in either direction, full disks, new stores and disks, older copies and replaced
  machines. The load had versions, deltas, growing files, and no hook, a copying or a moving one. No file was lost or had a wrong content at its path, and no event came twice.
- Eight emulated scenarios with random faults on the members had no violation.
- A base of 0.4.0 with an upload backlog grew into a group, served a station and a relay of 0.4.0, and uploaded each of 82 deliveries once through four failovers and a rolling restart.
- Requests, standing patterns, and pushes of files and settings survived a failover. Backups of a leader and a follower rejoined. `leave-group` from a member that was behind, or from a backup, fetched every current file,
  and the former grew into a group again. `group remove` refuses to give up the quorum. Two new disks at once are a lost quorum.

Not tried: the built-in uploader, a pushed binary, two different releases in one group, and power cuts.
