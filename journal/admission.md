# Admit a piece only if its whole file fits

Superseded by [claims-and-splits](claims-and-splits.md), for the relay's rule.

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

## The rule in full, and its argument

[stranded-pieces.md](stranded-pieces.md) extends it to files that cannot be delivered and to relays that visit once.

Files are ordered across the fleet by their time of acceptance. A relay takes any number of pieces of a file if
its free space covers both of these:

1. **The rest of that file.** This is k pieces, less those that the relay already has.
2. **The rest of any one older file** that is still pending and fits the relay.

Nothing stays reserved, so one relay may hold parts of many files, and the rule costs it the space of one file.
Relays learn about older files from each station's **claims**, a short [hint](../docs/formats/records.md) with the
station's oldest file and each later file that is larger than all before it.

The second condition has two exceptions.

- A **shuttle** is a relay that has met the base since its previous visit to a station. It fills its whole disk at
  that station, because it can complete and deliver those files without another relay.
- A claim can arrive after a newer file has taken the space. The newer file then inherits the older file's position,
  so that it can leave.

### Files that are larger than a relay

A station knows each relay's quota and recent contacts. If no known route to the base can carry a file whole, the
station **splits** it:

1. It finds a route for each of at least k indexes, and assigns the index to the relays on that route. A relay that is
   smaller than the file gives it at most 7/8 of its quota.
2. It waits until those relays have reported again, since one of them may be lost. It also waits until each station
   that shares relays with it has reported, and has no older request. Where pieces must change relays, it waits for
   the delivery of all older files too.
3. Relays then take exactly their assigned indexes. The split file precedes all others until it is delivered.

A split takes about three round trips, and one file is split at a time. Other files keep moving meanwhile.

If the relays together cannot hold the file, or it exceeds the base's quota, it stays at the station, which names it
in a warning. It leaves by itself once the fleet has the space. Until then it is copied only to relays with so much
room that the copy is in no other file's way.

A node, or a link between two nodes, stops counting after 14 days without news, or after twice the longest gap between
that node's contacts if that is longer. `courier relay mark NAME lost` has that effect at once.

### At the base

The base takes a piece if the rest of its file fits. Files that it starts without completing them may together claim half
of its quota. Unlike a relay it can make room, by **evicting** incomplete files. That loses nothing that was promised: relays
keep their pieces until the ack and offer them again, and `protected` never counts the base's pieces.

The base cannot tell a lost file from a slow one, so it counts **rounds**. A round is a contact, or some idle minutes of a
lasting contact, in which it refused a file for lack of space.

| The refused offer | The base evicts |
| --- | --- |
| completes its file | at once |
| does not | after four rounds, and only files that have gained no piece in four rounds |

It evicts the smallest files that suffice, and reserves the space for the refused file. If it evicts a file of which its
peers had k pieces, that file's timeout doubles. A file that keeps being offered therefore soon outlasts the gaps between its
contacts and is completed, while the remains of a lost file never gain time.

### Why delivery progresses

The argument makes three assumptions.

- Contacts keep happening along at least one route whose relays can each hold the file.
- On an idle link, the policy eventually offers every file.
- The base eventually completes a file that fits its quota and keeps being offered. It may drop pieces to do so,
  and no relay relies on the base's pieces.

Let G be the oldest pending file. Whenever a relay took pieces of a newer file, it left room for the rest of G. So
every relay on G's route has room for all of G, whichever contacts were cut and whichever relays were lost. G moves
along its route and is delivered. Its ack frees its space, the next file becomes the oldest, and the argument repeats.

A shuttle may have used G's space. But the file that it extended last fits it completely, so it delivers that file.
The ack restores the space that the file before it had, and so on, until G's space is free again.

A split file has room for the same reason: newer files have left its assignments free since the request, and older
files are delivered or are on shuttles. Each index has one route, so copies do not use that room up.

`scheduler.TestNoFleetStopsProgressing` searches for counterexamples in random fleets of up to three stations and three stages
of relays, whose disks hold one or two files, with cut contacts, restarts and lost relays. Run a longer search with
`go test ./internal/scheduler -run NoFleet -fleets 100 -first-seed 1000`.
