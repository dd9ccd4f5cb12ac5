# Every live majority of a base group serves

## Problem

A follower behind the leader's log confirmed no entry until it had copied the files. A restarted member supplies its files only after a commit in the current term, because a crash
may have left a part of a later command in them. If that commit needed the follower, nothing moved again. Two sweeps of 20,000 histories each found it once, in a group of more than
three (seeds 3005777 at 85e29a8b and 4000555 at ebd83c81). With three it needs one dead member, one that was away for 16 to 32 MiB of log, and a restart of the third.

## Options

Only the first and the last were built. The others were rejected by argument.

| Option | Verdict |
| --- | --- |
| A leader whose checkpoint covers its whole log supplies its files at once (a04ca7c0) | A leader that loses its majority under load has a later command. Removed. |
| Sync the commit index before each application, so that a restarted member knows what to repeat | One more serial fsync in every commit. It also leaves a deadlock: a follower whose unfinished copy came from the dead member needs a newer state than the leader knows to be committed. |
| Export the state as the crash has left it | The receiver would repeat a delivery or lose the source of a rename. |
| The leader applies its whole log | A file would appear that the group may never commit. |
| A follower always accepts the snapshot first, and copies afterwards | A majority would ack with one copy of the state, whenever a member dies during another's copy. Among five, followers without the state could drop the only logs that bridge the gap. |
| **It does so only if the leader has committed nothing for a second of its term** | The snapshot's own term shows that, so no message or format changes. |

The follower then has a log that starts after its checkpoint. It applies nothing until it has copied, and it may be elected, in which case it copies from a follower. That is the position
in which a member already was whose content the others had released. A member whose files are older than its log used to discard the log, and so could not vote until all others had answered; it now keeps it.

## Evidence

- The scripted test has three cases: an idle leader, one with an uncommitted command, and one that dies during the copy while the third member returns. Each serves within 3 s of the 30 s that a start waits for a dead member.
- The random histories never kept a member off for over 40 s, so they ended most deadlocks by themselves. A new fault, the **rotating outage**, stops one minority, then another and the rest, and requires the first minority and the rest to serve.
- The model of the host in the core's simulation supplied its state at any time, which is why 20,000 of its histories had passed. It now follows the real rule, and passed 1,500.

## What remains

A majority cannot serve if none of its members has a whole state: one is in the middle of a copy, the other is behind that one's log, and their source is dead. A member that has lost its log also waits for an answer from
every voter. Both are two failures among three.
