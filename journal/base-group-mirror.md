# Connecting the base group: replicate the file system

[The core](base-group-core.md) was designed for commands that are rows of deliveries. But the base has about twenty other kinds of durable state (ID sets, stubs, the ledger and its
own counters, requests, pushes, lineage, basis entries, the event log), and three more were added while this was written. All of it goes through `vfs.FS`, and survives a power cut at any point.

## What to replicate

| Option | Verdict |
| --- | --- |
| Rows, and a command for each other kind of state | Each kind needs an encoding, a snapshot and a merge. One that is forgotten fails only at a failover. |
| The leader writes its disk first, and ships each synced change | A deposed leader has changes that the group never committed, in files that other programs have already taken. It must compare everything after each election. |
| **The leader's `vfs.FS` proposes each change, and every member applies what is committed** | No disk ever has an uncommitted change. A new leader opens its store as after a power cut, so the existing crash tests cover the failover. The uploader, the event log and the imported rows needed no code for it. |

Only deliveries are explicit, because a delivery is a rename from staging, which is local. Its intent is committed in the same command, which replaces the journal's fsync. A follower delivers by renaming
a staged file, so the absence of that file says after a crash that it was delivered, as at a single base. That keeps "once in each tree" although other programs take files.

The version table is replicated too. Rebuilding it would take minutes at millions of rows, against 5 s for a failover.

**A single base has no log.** The plan was one code path. On small files a group of one with a log reaches 87 to 98% of a single base on ext4 and 60% on tmpfs, and 0.4.0 could not open its store during a rollback.
So the base is the same code on `vfs.OS`, and `group add` founds the group in the running process. A group that has shrunk to one member keeps its log.

A member that the log cannot reach copies an **export**: the names as they were at one checkpoint, kept by hard links while later commands are applied. A change log says which names
have changed, so a member that returns does not get again what its own programs have taken.

## Small files

| Design | Leader's CPU for 30,000 files of 1 kB | For 4,000 of 100 kB |
| --- | --- | --- |
| single base | 3.1 s | 2.4 s |
| One goroutine for each rename, 8,192 of which share a command; files up to 256 KiB inside it (7ec0bc2f) | 8.7 s | 8.8 s |
| **`RenameBatch`: chunks of 1,024 files, four commands in flight; files over 32 KiB as hard links, fetched in runs** | 5.0 s | 3.7 s |

The first design needed no change in the delivery code, but spent its time on goroutine stacks and on copying the packed bytes. Commands in flight must not overtake each other, so the core got `ProposeInOrder`.

## Large files

On separate machines a group reached 38% of a single base, because the leader sent every byte twice. A commit needs only one follower, so the other now ignores the leader's request, and fetches
the file from the first when its delivery comes. That needed no new message. With the leader limited to 1 Gbit/s each way, files of 15 MB went from 60 to 103 MB/s, against 119 for a single base.
The second follower steps in when the first misses a report, falls behind, or is slower than 32 MiB/s. A streaming chain would not lag by one file, but a paused first follower would stall it.

## What the tests found

`mirror_test.go` runs random operations on three in-memory disks with crashes, and compares them with one disk. `test/simulation -enable base-group` runs three real daemons under the checker of the promises.

| Fault | Found by | Fix |
| --- | --- | --- |
| A deposed leader had created a directory without syncing it. Later deliveries into it were lost at a power cut. | simulation | A member syncs each ancestor once for each run. |
| The history of pushes was in the node directory, so a new leader reused its counters. | simulation | It is in the store. |
| A file that the hook had taken stayed in the followers' trees forever. | reading the simulation's checker | `ReportRemoval` |
| A leader had linked an old version into `versions/` and died before the commit. In its next term the link existed, so the followers lost that version. | simulation, 1 of 400 seeds | An existing link is proposed too. |
| A directory was removed before the rename out of it was durable. | model | a sync between them |
| A removal that nobody waited for overtook a later link. | model | The link waits for it. |
| An interrupted copy was continued from a member with an older state. | model | The checkpoint keeps the attempted index. |
| A learner that had heard another learner while that was stale never asked again, and never started. | reading, after a slow join on separate machines | It probes stale members again. |
| A leader with a nearly full disk refused every file, although its followers had room. | the fault case | It hands over if a majority without it has twice its space. Its staged bytes count as its own, or each leader would give up a large file halfway. |
| A new leader exited with `address already in use`: a hook between fork and exec had the follower's listener. | the fault case, in 2 of 8 runs | It retries the bind. |
| A new member copied a damaged file from its one source, and missed a file that only the third tree had. | fault cases of an independent tester | It checks each file against the history's hashes, and asks the others for the rest. |
| A step was abandoned with an unsynced removal. The import then found nothing to do, and a power cut brought the file back. | simulation | The import syncs the directories that it has compared. |
| An import took an older version with the same bytes for unchanged, and kept its time. | simulation | It compares the times too. |
| A follower that was paused for 90% of the time ran out of descriptors. | the benchmark of acks | at most 8 segments ahead |
| A deposed leader that greets a peer after its successor would be reported as a clone until that peer restarts. | reading; 6 pauses and partitions did not show it | It commits a barrier before each handshake message. |

## What stands in the way

This list is of the first version. [Throughput](base-group-throughput.md) and [the simulation](base-group-simulation.md) say what became of it.

- **The leader sends files below 8 MiB twice.** Deferring those too would let a slow follower delay every ack.
- **Each member creates each file,** and three reach about 40% of a single base on files of 1 kB. On one machine the three share a disk and its journal, so figures from there understate a real group.
- A copy of everything onto a tree that is not empty removes nothing from the content areas, and can bring back files that were taken. A file that the hook has removed
  meanwhile looks like the only copy in an archive. Telling them apart needs the set of archived files on the follower.
- The leader sees a contact that a follower has forwarded as coming from that follower, so a link's `hosts` do not match it.
- Pushes to the base are refused, because they would change only the leader. A rollout from member to member would need its own trial.
- **The simulation still flags 11 of 595 seeds** (4000 to 4599 at 72336108). Of the six that were read, none lost a file. One (4384) is the stale file above. In 4135 a power cut undid an appearance, which an import then repeated as a
  new inode, and in 4281 a copy of everything placed files again. In 4139 and 4514 the checker seems to confuse versions with the same bytes and time. 4076 is an index that the fault itself deleted on one member. Not read: 4222, 4338, 4508, 4509, 4520.
  The checker needs the file's ID for each appearance before a sweep can run in CI.
- Some seeds of the simulation with a group take another course when they run after other seeds. The cause is unknown, so replay a failure with the same `-seed` and `-trials`.
