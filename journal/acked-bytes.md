# The base keeps what it has acked

Superseded by in part: [basis-budget](basis-budget.md).

This supersedes the base's side of [growing-files.md](growing-files.md), and answers the first open finding of
[wider-promise-check.md](wider-promise-check.md).

## Problem

Release 0.2.0 treated a basis as a cache, because "the station sends a missing one again". That is false once the station is
destroyed or the source is truncated, which is when the last bytes matter most. Three timeouts, a share of the quota and a quota
exemption each served one case, and together they failed these on real processes.

| case | 0.2.0 | now |
| --- | --- | --- |
| The station is destroyed while a file grows | deleted after 7 days | in `versions/`, and the hook runs |
| 16 versions precede their increments on a 24 MB disk | deadlock | 16 of 16 |
| A version arrives 2 hours before its increment, after 8 days | never delivered | delivered; 4.06 MB received for 4 MB |
| Two contents have the same CRC-32C | the wrong copy for ever | delivered |
| A version corrects 9 bytes, and the file grows | `growing/` has the old bytes | 0 bytes differ |
| ENOSPC after decoding in place | stalled until a restart | delivered |

## One rule decides what may be deleted

A basis is pinned while it has an acked increment and the history has no version that contains it. Its state file names that
version *before* the delivery, and the history answers whether the delivery happened. So no second write has to follow a delivery,
and a crash can only leave a basis pinned for too long.

| way to end a pin without a version | verdict |
| --- | --- |
| Leave the bytes in `growing/` | Not built. No hook gets them, and the next content of the path hides them. |
| Rename the basis into `versions/` after 7 days | Not built. A hook may move it away, and the version that a grounded relay brings on day 8 is then lost. |
| **Deliver a copy, and keep the basis as a spare** | The timeout now only adds a file, so a wrong clock costs nothing. The copy takes the normal delivery path under the last increment's ID, which gives it the intent, the read-back and the hook. |

A spare basis ages by the station's reports and not by the base's clock, so a blackout ages nothing.

## A basis changes atomically

0.2.0 patched a basis in place and relied on the increment arriving again after a crash. A basis that may be delivered as it is
cannot rely on that. Copying it for each patch would write 15 GB for one round of 300 day files with headers, so it has a redo file.
The state file keeps the last delta's checksum and hash, which together cover the whole content, so no new checksum was needed.

The price is one state file for each increment. `BenchmarkGrowingFiles`, random bytes, three alternating runs on a 32-core VM, with
only the base changed:

| | before | after |
| --- | --- | --- |
| disk writes at the base per byte | 3.27, 3.27, 3.27 | 3.45, 3.46, 3.45 |
| CPU seconds of all nodes | 41, 45, 37 | 49, 44, 40 |

## Files that wait

| option | verdict |
| --- | --- |
| Exempt them from the quota (0.2.0) | They fill the disk instead. |
| Count them (commit 400f424, for a restored base) | They then keep out what they wait for. |
| Evict them like incomplete files | Not built. The relay offers the same oldest file again at once. |
| Drop their blocks and keep reporting the pieces | Not built. It needs no change to the scheduler, but it is the false report that caused the last row of the first table. |
| **Evict them for any other file, and decline them until the wait ends** | The base keeps only the manifest. |

Keeping every acked byte has its own deadlock: 16 increments of 1.7 MB fill a 24 MB disk, and no version fits that could free
them. So the base does not ack an increment that would let pinned files take over half of its space, unless the rest of a known
version fits too. The chain that was extended last can then always finish.

## Wrong guesses

- "A chain is linear, so a larger basis contains a smaller increment." A station that is restored continues from an earlier
  delta. Reading the station's code found that; four variants each lost acked bytes in a test. The base now copies a pinned basis
  aside before it applies anything that was not built from it.
- "Without a timeout, a delta need only wait for its predecessor." If that is lost with the station's disk, the new disk sends
  the whole file, which has the missing bytes. The old timeout had covered this by accident. A newer delivery now causes one attempt.
- "A damaged basis is worthless." A review pointed out that one flipped bit then deletes the only copy of a day. It is now kept
  for the operator, or removed once the station announces its replacement and the disk has no room for both.
- The first version delivered abandoned files only while no contact was transferring, so a base on a busy link never did.
- A test on a small disk failed in 13 of 100 runs. I guessed that a version measured the free space before its increment's payload
  was removed, and changed that to no effect. The cause was that a commit did not wait for a version whose large increment was
  still being applied, so a contact could have ended without its ack.
- "Removing a basis needs no fsync." The simulation found, in 1 of 3,000 histories, a power loss that kept the content and dropped
  the state. That content was a link to a delivered file, and the next increment appended to it. The fault tests had missed it,
  because none sent a delta after an in-place delivery.
- "A spare basis may go to any file that needs space." In the simulation's seed 514182, a version of 1,105 bytes was postponed by a
  full disk, and its abandoned basis was freed. An uplink had moved the copy, and the station then died. A basis now stays while a
  complete delta is assembled or postponed, and ENOSPC makes the base ask for a replacement, so that a small disk is not blocked.
  Incomplete, evicted and held deltas retain no basis on a full disk, because they may never become usable.
