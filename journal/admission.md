# Admit a piece only if its whole file fits

## Problem
Relays never evict. A fleet whose disks hold k - 1 pieces of everything gets no ack, and stops.

## Options
| option | outcome |
| --- | --- |
| Reserve the last share of a quota for files that the relay can complete (the starting design) | Not built. It deadlocks when every incomplete file needs more than the reserve. |
| Accept only offers that complete a file | Not built. Chains of small windows could not pass a file on in parts. |
| Accept any piece if all that its file still needs fits now | Chosen. |

The chosen rule needs no bookkeeping. The incomplete file that was extended last fits. Its ack
restores at least the space that the one before it had, and so on. It costs at most one file of space.
It assumes that the station completes what a relay has started, so `utility` exempts that from prices.

A reserve remains for two cases outside the argument: files larger than a quota, and files that a nearly
full base may refuse to start while it waits for the rest of others.

## A bug in the reserve
`TestFullFleetKeepsDelivering` fills six relays and the base with incomplete files and loses five relays.
One seed in ten left 31 of 40 files undelivered. The relay had started files before it heard that the base
was nearly full, and the reserve then refused to complete them. The reserve now refuses a started file only
if that file alone does not fit at the base.

## Four more deadlocks
The first three were found by reading, and the fourth while designing the fix of the third. Each test
delivers no file without its fix.

| deadlock | test | fix |
| --- | --- | --- |
| A relay stores the manifest with each piece. With a path of 800 B, "all that the file needs" was too low. | `TestLongPathsDoNotDeadlockAFullRelay` | The offer has the manifest's real size. |
| The base has half of A and no room for B. The relay has all of B and no room for A. | `TestBaseAndRelayDoNotWaitForEachOther` | A station that knows the base's quota releases two such files one after the other. |
| Two files exceed every quota, and each has some of the disks that the other needs. | `TestFilesLargerThanEveryRelayDoNotBlockEachOther` | A sender offers such a file only when no older file above the peer's reserve is unsettled. |
| One such file, whose first indexes are copied until they fill every relay. | `TestCopiesDoNotBlockFileLargerThanEveryRelay` | An index moves only to a relay closer to the base, and only once. |

Options that were not built:

| for | option | why not |
| --- | --- | --- |
| manifests | Assume the largest, 4.6 kB. | It overstates small pieces up to tenfold, and the planner sizes cohorts from the same figure. |
| base | A larger reserve on relays. | The base starts A and the relay takes B before either hears of the other, so no rule on admission prevents it. |
| base | Carry A in parts. | A relay keeps pieces until the ack, even those that the base has. |
| base | Keep all unsettled bytes within its quota. | The load would be limited to one quota per ack round trip. |
| oversize | Order only the files that exceed the peer's quota. | With quotas of 8 and 15 and files of 10 and 20, the small relay starts the first and the large one the second. |
| oversize | The receiver refuses a second such file that it knows of. | Concurrent contacts and cuts hide the first. Acceptance order needs no news and survives a restart. |

Both orders cost one ack round trip for each such file.

At first they also waited for files that are never settled, and the end of the rule against copies brought the fourth
deadlock back. [promise-check.md](promise-check.md#bugs-in-the-product) has both.

### A wrong fix: the base discards
Commit a6cfa92 let the base discard A after it had refused B twice, with doubling turns against livelock.
That ends every such deadlock, and seemed safe because stations and relays keep a file until its ack. The
promise check reported "dropped early" within minutes, and it is right: protection counts the base's
pieces, and relays are sent only what the base lacks. Once the station's disk and the relay that brought
them are lost, those pieces are the only copy. It was removed.

### Not solved
- The base and a relay can still wait for each other if the files left before the station heard of the
  base's quota, if they are from different stations, or if many smaller incomplete files leave no room
  for a large one. A larger quota at the base, a relay with free space or an expiry ends the wait.
- Two stations can each start an oversize file on relays that they share.
- Hints must not forbid a transfer for good, so the rule against copies ends 30 days after acceptance.

## Offers to a full relay
A sender offered its whole inventory to a full relay, and again whenever the relay stored or freed
anything: `epidemic` made 22 million declined offers on `small-disk`. The sender now subtracts its
offers from the free space that the relay announced, and withholds a new file that does not fit. The
relay announces again whenever it frees space. That saves offers, not latency: the file still waits.

Three mechanisms made a receiver invite offers again: a flag in the scheduler, a revision counter in
the node and a timer in the contact. Only the flag is left, which the simulator also runs. The timer
sets it after a failed write.

## The first policy
`first` needs no timeout to repair: each known copy counts as one day less of age, so a lost or lying
holder delays a file by a bounded time, and an idle link sends everything anyway. That makes it safe in
tests that last seconds, and slow: 77 h on `govan` against 52 h for least-sent epidemic (geometric
means of `byte_p99` over seeds 1 to 5, small files merged).
