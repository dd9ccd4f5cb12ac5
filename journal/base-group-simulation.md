# The simulation of a group on the real base

## Problem

`-enable base-group` flagged 11 of the seeds 4000 to 4599. Its checker counted equal files in each tree, so nobody could say which of them were the product's. Its histories had three
members and no change of members, no disk image and no clock step on a follower, and nobody had reviewed what it tolerated.

## What identifies an appearance

| Option | Verdict |
| --- | --- |
| The n-th file with these bytes and this time (before) | A revert, a rename that a power loss has undone, and a member that starts in the middle all shift n. |
| The file's ID | A follower does not know it, and one ID can be delivered twice on request. |
| The inode of the staged name | The leader no longer has a staged name. |
| **The index of the command that has placed it, which the member reports** | The trees are still observed from outside. A member that repeats a delivery under the same index shows it twice, and under another index shows the rules a second appearance, so a wrong report hides nothing. |

The rules judge each delivery where it first appears. Each member must show it at most once, and never after a newer one.

## The 11 seeds

| Seeds | Cause | Fix |
| --- | --- | --- |
| 4281, 4508 | A lost state file made a member copy everything, including files that its uplink had taken. | A new need: all state, but only the changes of the content areas. A new store on the old output disk uses it too. |
| 4384, 4509, 4520 | A copy of everything removed nothing, so files that the hook had taken stayed. This was also the known bug `new_store_keeps_files_that_hook_removed`. | The checkpoint survives the loss of the log. The change log says which names the group has removed, as opposed to those that a program has taken. |
| 4338 | Probably the same, after five copies: a copy emptied the change log, so soon no member had it. | A copy brings the source's change log along. |
| 4135 | A copy repeated a file that a command had placed after the last checkpoint. | It looks for absent staged files first. Its own files are recorded before their renames, as deliveries are. |
| 4222 | Probably a link that a deposed leader had made before its commit. | A link waits for its commit. |
| 4076, 4139, 4514 | the checker | above |

A seed takes another course after any change of the code, so the causes are from the traces, and the evidence for the fixes is the sweeps below.

## What the new faults found

| Fault | Since | Fix |
| --- | --- | --- |
| **A clean stop during a copy made it count as complete.** The member then lacked files for good, and said that it had caught up (1 of 700 seeds). | the first version | The copy returns the context's error. |
| **Two wiped members of five never rejoined.** Each needs the other's answer, and neither knew the other's address. | the first version | Reports list the members. |
| A wiped member waited forever for a dead one that had since been removed. | the first version | It probes until it has rejoined. |
| A follower set its link to a version aside when the leader's hook had taken the leader's. | the first version | An equal file counts as the result. |
| A copy linked a delivered file to its basis again, so it appeared twice. | the first version | Only `growing` keeps such links. |
| The leader lost a committed file at a power cut, because its directory in staging was new. | [this redesign](base-group-throughput.md), before it was in use | It syncs the parent too. |

## The tolerances

| Before | Now |
| --- | --- |
| With an uplink the trees were not compared. | A member may lack a file only if its own uplink has taken it, or if it has copied from members of which one has. |
| `set-aside/` was ignored in half of the trials, and after any lost disk. | It must be empty, unless there is an uplink, a copied tree, or a moving hook and a copy. Those cannot tell an older version from a user's file. |
| Links of a deposed leader in `versions/` were ignored. | They no longer exist. |
| With bit rot no pack was compared, and every index might differ by all flips. | A file may differ by its own flips, or be absent if a fault has deleted it. |
| The uplink stayed away from every rebuilt tree. | Only from a copied one. |
| The hook of a growing file may be 45 s late after a fault. | unchanged |
| | **New:** a member may lack a file that its own hook has removed within 45 s before the end of its term. The others keep it if the same member leads again, because nothing says that it was archived. |
| | **New:** the pieces that the base has listed are forgotten at each term, because staging is on one member. |
| | **New:** `growing/` is judged only while its member leads. After a power loss it is torn until the member has applied its log again. |
| | A tolerance for flipped bytes in staging [hid a fault](bugs/review-of-changed-checks.md), and is gone. |

A disk is lost only when every member has caught up, and a restored image starts while the others are reachable. Those are the limits of the promise. A pause holds a member's packets and disk, but not its timers.

## Determinism

Of 240 old trials, 2 reached the heap limit of 1 GiB, at which the collector starts at a moment that depends on the earlier trials. A group's trial now collects at fixed points and peaks at 180 MB. That is the only cause that I found, and it is
not proven: both of those trials had the same trace alone. No seed differed in 60 that ran alone and in a batch, or in 85 that ran in two different batches.

## Cost

A history takes 1.0 s of CPU, although it has more members and faults than the old one of 1.2 s. A cache of valid signatures saved an eighth. The rest is flat: no part has more than 9%, and the idle traffic of the members has about 25%.

## Results

The code changed while the sweeps ran, on 4 to 8 cores of a busy machine. **The 20,000 histories were not reached.**

| Code | Histories | Failed |
| --- | --- | --- |
| five builds from 5c37a544 on, one of them with every batch as a pipeline | 7,770 | none |
| about 02effaab | 3,405 | A deposed leader ran the hook of a version on the bytes of its successor, whose rename it took for failed; it now starts no hook. The checker judged a follower's growing file. One more trial hung, because the harness had freed an earlier disk. |
| about 9f66698e | 4,430 | 124357: a follower kept a blob for over 10 s. **Untraced.** It may be one that a copy has overtaken, which expires after 10 minutes. |

The first two of those fixes could not be replayed, because the seeds take another course in the next build. The core passed 5,000 histories again after the change of its probes.

A mutant whose leader applies its entries before their commit is caught at seed 51, and one whose empty member votes at seed 470 (`test/promises/mutate.py --only group-early-ack --only group-empty-voter`). The first shows as members with different
files, and the second as a group that never catches up. Both seeds pass without the mutation.

## The sweep at 85e29a8b

Of the seeds 3000000 to 3019999, 19,969 passed, nine failed, and 22 did not run after a panic. The seeds replay only at that commit. Four failures are **untraced**: 3015286 (a file with several IDs appeared three times),
3016299 (a hook got the destination of another growing file), 3018307 (a member lacks a file in `versions/`) and 3018618 (a member lacks one in `growing/`). The other five follow.

| Seed | Wrong | Cause | State |
| --- | --- | --- | --- |
| 3001742 | the product | A follower delivered an empty file. A power loss kept a segment without its blob, and a second one kept the name of the blob whose fetch it had interrupted. The next start trusted every blob of a segment. | Fixed: a start removes an unmarked segment that lacks a blob, and syncs the directory. The seed passes with the same two power losses. Without that sync it still fails; no unit test covers the sync. |
| 3005777 | the product | A deadlock. A follower behind the leader's log confirms no entry before it has copied the files. A restarted member supplies them only after a commit in the current term, which needed one of two such followers. | **Open**, see below. |
| 3005521 | the checker | The uplink of member-1 had taken the file of command 85, so that member may lack its link in `versions/`. Command 168 reverted the path to the same bytes and time, and a copy kept the inode at member-2. `identifyUnchangedFiles` then attributed both of its names to command 168, which no uplink had taken. | **Open.** The checker must identify a delivery by inode and path. |
| 3009729 | their limits differ | A full disk ended the fetch of a segment after one of its blobs, and a copy overtook the command. That blob expires after 10 minutes or in the next term, and the checker allows 10 s. 124357 may have the same cause. | **Open.** A copy could expire the unused blobs that precede it. |
| 3012025 | the product | A link in `versions/` appeared twice, with the right bytes. Member-2 made it after its last checkpoint, crashed, and copied. The trace shows a removal during the first export and a placement after it. Probably the first source was member-0, whose uplink had taken the file, so `copyEntries` removed the name as taken, and the supplement fetched it again. | **Open.** `listDelivered` knows only staged deliveries, and no links. |

The deadlock needs a leader that has restarted, and no majority without a follower that must copy: for example, one member is dead and another returns after 16 to 32 MiB of log.
A leader whose checkpoint covers every command in its log now supplies its files at once. That does not help 3005777, and a leader that loses its majority under load usually has a later command. It cannot
tell whether a crash has left a part of that command in its directories, because the commit index is not synced. Two fixes were not tried: a follower that accepts the Raft snapshot before it has the files, and a durable
bound on the commands that a member may have begun to apply. `TestScenarioRestartedLeaderWithUncommittedCommandSuppliesAMemberBehindItsLog` is expected to fail.

## What remains

- No member checks its copy of the state against another's. A damaged index is repaired only once its member leads, and a copy can spread it.
- A link in `versions/` that a program has taken comes back if a crash repeats its command. It has the same inode, and the checker does not count it.
- The change log drops what every member has once it has 4 MiB. A tree from an older image is compared whole, and keeps what the hook has removed since.
