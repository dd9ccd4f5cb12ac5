# A node that may be behind

Superseded by [delivery-decision](delivery-decision.md), for files already at a path, and by [restore-by-import](restore-by-import.md).

## Problem

A base restored with `cp -a` delivered 20 of 20 files a second time, and said nothing even when the original's ack returned: by then
it had delivered the same IDs itself. When an unknown ack did come first, the base stopped altogether until an operator came.
A restored station answered `send` and `wait` from its old store. The options below were compared by the cases that they get
right; only the chosen ones were built.

## Noticing a copy

| evidence | verdict |
| --- | --- |
| the inode number | File systems reuse it, and the usual restore is a deletion followed by a copy. |
| the change time | The runbook's `chown -R` changes it. |
| an identity written once | `cp -a backup/. node/` and `rsync` leave that file's inode alone. |
| a birth time later than the log's modification time | It needs no new file, but also holds back every old store that was once moved to a larger disk. |
| **inode and birth time, in a file that each start and stop creates anew** | Chosen. |

For disk images, the first idea was the existing conflict of gossip generations. It misses a copy that has restarted more often
than the original, and it accuses a base that has only lost its gossip. The lineage lists the store's own epochs instead. That
alone would fail on a full disk: a run that cannot record its epoch later looks like a stranger, and an operator would be needed after
a fault that P3 covers. Such a run borrows the upper bits of its predecessor's epoch. A station never does, because its epoch
is part of file IDs.

## What the base may deliver

| rule | defect |
| --- | --- |
| nothing, until `courier confirm` | New data waits for an operator. |
| files accepted after the restore | It compares two clocks. A station that is ahead causes repeats, and a backlog that never left waits. |
| everything, once each relay has called | One lost relay blocks it for ever, and a contact can be cut between a delivery and its ack. |
| everything except what the station lists as offered | A station that has also lost its store lists too little. |
| **what the station lists as never offered, and its later runs** | Chosen. Each failure of knowledge holds more back. It costs one trip to the station. |

Both records are facts. Facts precede offers in a contact, so the station answers before anything else leaves it, and a clone hears
of its rival before it gets a cleared piece. As hints they could have arrived too late.

The set of unoffered files has to survive a nightly power cut, or a month's backlog would wait for the operator. Logging each offer
would put an fsync before every file and fail on a full disk. The station removes the set before its first offer, and writes it when idle:
one directory sync before a burst of offers and one small write after it.

Two clones must not both be cleared, yet a second restore must replace a first one that is dead. Ordering takeovers by time gives the dead one
the victory under a wrong clock. Instead a base outbids any takeover that does not name its own, and yields to one that does, because
only a machine that ran at the same time or later can have heard of it.

## The station

Deciding from gossip whether an old version is still the newest does not work: acks have no paths, and an expiry may be on the slowest relay.
So `send` trusts no ID from before the restore. The price is that sending a whole archive again after a restore makes it travel again.
Watched files do not pay it.

A resend used to be the newest version by its new ID. Deferring it until the lost files were settled would have waited for ever on one that
cannot arrive. It now names the file that it repeats, and the base orders it there.

[version-order.md](version-order.md#not-solved) left a run unordered if it ended before it heard of the lost ones, because the next run could
not tell a restore from a return to an earlier disk. The lineage tells them apart, so the next run now vouches for it.

That was not enough. An independent test sent the new version on a relay that had never met the station, after an old version dated 2103, and the
version numbers decided wrongly. A store that knows it was restored now adds 2^50 to its numbers. The price is a rarer case: a return to the first
disk loses to the replacement until a relay has told it of that.

## Marks

Putting the key's generation into a mark would change a released record. Instead a base or station that holds a mark, and then learns of
a newer key of that relay, publishes an ordinary `active` mark, which released relays understand.
