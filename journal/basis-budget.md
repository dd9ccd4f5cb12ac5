# When a delta may be called protected

This supersedes the rule for spare basis files in [acked-bytes.md](acked-bytes.md), and the first two items under "What remains" in
[deltas-as-an-optimization.md](deltas-as-an-optimization.md).

## Problem

In 2 of 100,000 simulated histories at 15d8d54, a delta was `protected`, its station was destroyed, and it was never delivered. Both traces
have the same four events: the predecessor is delivered and acked, its copy in the output tree goes, another program fills the base's disk
for some seconds, and a relay brings any piece meanwhile. In seed 565997 an uplink moved the copy. In 565436 a restored base no longer knew it.

The two ends had different contracts. The station read an ack as "the base keeps this content". The base treated the same content as a
cache, and removed it for the next piece. The earlier fix for seed 514182 had protected only a basis whose delta was already complete at
the base. No rule of that kind can be enough, because the delta may be accepted and protected after the base's newest news of the station.

## Options

These were weighed by argument. Only the last was built.

| option | verdict |
| --- | --- |
| Never call a delta protected | It is true and needs no code, but no growing or edited file would ever be protected. |
| Keep a basis while the catalogue names a delta | The catalogue is up to one trip old. |
| Keep every basis for 3 days | A small disk then stalls for days, where release 0.1.0 kept delivering. |
| Ask the station before removing one | It is exact. But a small disk needs a round trip for each large file, and waits for ever once the station is destroyed. |
| Keep those within a fixed share of the disk | On a large disk that others keep nearly full, that share is all the free space. |
| **Promise a budget in advance** | It needs two hints and one state file. A small disk behaves as before, and its deltas count as exposed. |

## Why the budget suffices

The base offers part of its unused budget. A station claims protection only while all its pending chains fit that allowance. The base
counts basis files in the order of acceptance, so everything that competes with the basis of a protected delta was either at the base
when it made the offer, or pending at the station when that made the claim. Later files are the ones that exceed the budget.

The argument has two gaps, for which only half of the unused budget is offered: acks can reach a station before the next offer, and
the base sometimes has a content twice. It also assumes that the stations' clocks order their files, but only once the budget is exceeded.

The budget cannot follow the free space down at once, because a full disk is when it matters. It is stored, and falls only after 15 days.
That is the price: if a disk fills and stays full, files wait for up to the space of a few days' growing files, which the base used to free.

The basis list closes a case that the allowance alone left open. A basis is removed while the budget is exceeded, the budget recovers,
and the station continues that chain. The list also ends the claim when the base's disk is replaced, before any delta has failed.

## Other paths to the same loss

No seed had shown these. Each came from asking what else can remove or fail to create a basis, and has a test.

| sequence | now |
| --- | --- |
| The disk has room for a version but not for its basis. The base warned, and acked. | The version waits. |
| A whole file gets a delta before it leaves. Only the catalogue told the base to keep it, and a relay can lose hints. | The station seals its manifest again with a flag. For that it keeps the checkpoints in memory, 480 bytes for a file above 4 MiB. |
| After a blackout, a cut contact brings the station's time but not its catalogue, which is sent last. Every basis looked unused. | The base goes by the oldest pending file in the station's health report, and its own clock must agree. |
| A replacement overtakes an earlier delta of its chain and overwrites that one's basis. | The base copies the basis first, and applies the late deltas to the copy. |
| A full base refuses an increment. The station expired it at once, although no relay had room for the replacement. | One filter over all expiries keeps what the relays can still deliver. |

The random histories rarely ended with a protected delta, so the feature `edits` now makes most versions deltas that wait on relays. It found
one more loss in its first 140 histories (seed 4100138 at f0dca60, with `edits,large-files,moving-hook,station-death`). A station lost its
store and sent a new version of the path, and the base released the superseded basis because the new store reported nothing pending. Only one
relay knew of the delta. The early release of superseded files is deleted, and the relays must now agree with the station's report.

Seed 4101139 of the same run showed a loss that I had thought of and dismissed as the operator's own doing. Expiring a version made the
relays drop the bytes of the next, protected one, and a full station could not store its replacement. An operator's expiry now passes the same
filter as the station's own. The history records it at once, and the spool keeps the source until the expiry is published.

In seed 4201275 at 181a190 a station was restored from a backup and continued a chain that its lost run had already continued. The second
successor overwrote the basis of the first, which was protected. The base could copy the basis whenever the run changes, but that is every
growing file at each reboot. A restored station now starts new chains, which sends each growing file whole once.

Seed 1203900 at 91995f0 showed that the copy for overtaken deltas was only half of that fix. A replacement arrived before the *start* of its
chain, so there was no basis to copy, and the start then counted as applied and was not kept. It now gets a basis under its own ID.

Waiting only for the relays that are not overdue was wrong too. In seed 1307104 at a67c378 a blackout of 13 days followed the loss of the
store, so every relay was overdue. Waiting for all relays would keep every basis in a fleet that loses two a week. A restored station now
lists its own runs, and the base keeps the basis files of the others for 60 days after the restore, and while an overdue relay is not marked as
lost. Seed 1316091 had the same cause.

The station had the same error (seed 4700722): a blackout made the holders overdue, and it published the deferred expiry. It now waits for
overdue holders too, unless the pieces take space on another relay that the replacement needs. "Overdue" is a fair reason to send more, and no
reason to delete.

In seed 91055 a restored base had lost the ack of a version but still had its basis. The next delta waited for that ack for ever. A delta now
waits for no predecessor whose content is a basis, and the base copies that content first in case the predecessor arrives again.

| commit | histories with `edits,large-files,moving-hook,station-death` | lost `protected` files | other faults | rule errors |
| --- | --- | --- | --- | --- |
| f0dca60 | 2,000 | 2 | none traced | at least 10 |
| 181a190 | 2,906 of 40 steps, with `full-disk,small-relay,request` | 2 | 0 | 6 |
| 50e2120, then a64cb35 | 4,000 of 40 steps, with `full-disk,growth` | 0 | 4 wrong counts | 1 |
| a64cb35 | 2,347 of 40 steps | 0 | 0 | 0 |
| a2c3ce8, before its rebase | 5,098, with `station-loss,request` | 0 | 1 briefly wrong count, fixed in 1139dab | 0 |

The rule errors arose because no workload had sent edits before. In the first run I examined only nine of the histories in which an
unprotected edit was undelivered.

## The other seeds

None of them lost a `protected` file, although their messages suggested faults in deltas or in the relay's store.

| seeds | message | cause |
| --- | --- | --- |
| 569817, 573230; 710647, 802817, 823005 at 6491e65 | space not released | A relay kept the warning `store_error` after its disk had space again, because only a stored piece cleared it. The harness takes no listing from such a relay, so the rule judged an old one. |
| 554861, 566796, 594050 | k pieces on relays, undelivered | The predecessor was lost with the station. The base had evicted the waiting delta, declined it for good, and listed it as waiting for a contact. It now takes it again when it has room. |
| 571106, 576656 | too few holders | A `send` that restored a damaged copy ignored its own higher loss tolerance. |
| 557980, 564840, 576206 | a relay dropped a piece | The piece was of an inquiry that the station had expired because its source had changed. The rule was wrong. |
| 566765 | a refused file was stored | A resend took the modification time of the source, which was that of a refused version with equal bytes. |

## Wrong guesses

- The first three seeds of the first row all had a rebuilt index and ENOSPC on `index.log`, so I read the relay's removal code for a leak. There
  was none. The trace had no listing of that relay after the error, which I noticed only when I looked for its last one.
- "A relay that has a file's pieces has its catalogue, because gossip comes first." Only the facts and the profile come first.
- "A version that waits for the space of its basis is like any postponed file." The first version, d8cf7f8, had a deadlock: nine versions
  on a small disk were each within the budget, each was expanded, and none had room for its basis. No test or seed showed it; I found it by
  reading the expansion. The space for the basis is now part of that for the expansion, for which waiting files already evict each other.
- "A deferred expiry is needless once the file has an ack." The status counts an overtaken expiry only if the ledger has both. The next run found
  that in 4 of 2,186 histories.

## What remains

- An expiry that is signed with the fleet key reaches relays without passing the station, so nothing can defer it. At the base,
  `expire --fleet` therefore refuses a version while the relays can deliver both it and a later one of its path. A relay knows no paths.
- A basis that is damaged, exceeds half of the budget and leaves no room for its replacement is still removed when the replacement is announced.
  Keeping it would stall that file until an operator came.
- A replacement may still exceed the station's quota by one file. Its disk space is reserved, and reserving quota too would halve what a
  station with one large growing file can hold.
- A base that is rolled back to 0.2.0 can open no delta of this release, recoded or not. Those wait until it is upgraded again.
