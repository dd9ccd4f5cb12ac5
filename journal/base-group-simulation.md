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

## The sweeps

A seed replays only at its commit. Each cause below is from the seed's trace, and each fix of the product has a scripted test that fails without it, except for the sync of 3001742.

| Commit | Seeds | Failed |
| --- | --- | --- |
| 85e29a8b | 20,000 from 3000000; 22 did not run after a panic | 9 |
| ebd83c81 | 20,900 from 4000000; a panic ends its batch | 7 |
| 41bf2386, with the rotating outage | 30,000 from 4100000 | 8 |
| a0296a0a | 20,400 | 3 |
| dd44d63a | 20,100 from 4300000 | 1 |
| 0836f213 | 20,100 from 4600000 | 2, of which [one is open](#what-remains) |
| f3528706 | 20,400 from 4700000 | 2, [untraced](bugs/review-of-changed-checks.md#untraced-failures) |

Each sweep has found faults that the one before had missed, so a sweep without a failure bounds their rate and no more.

### Faults of the group

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 3001742 | an empty file | A power loss kept a segment without its blob, and a second one kept the name of the blob whose fetch it had interrupted. | A start removes an unmarked segment that lacks a blob, and syncs the directory. |
| 3005777, 4000555 | no leader | [a deadlock](base-group-live-majority.md) | |
| 4110063, 4122710 | **a file was delivered twice** | The base takes a staged file for proof that its rename has not happened. A former leader's removal of its staging was neither awaited nor synced. Its successor delivered the same file and died before it had logged that. Only the rotating outage brought the first one back at that moment. | A leader durably empties its staging unless the last command is of its own last term. Trusting every committed intent instead would lose a file whose rename was refused. |
| 4018627 | Raft panicked | A confirmation that follows its commit produces no output, so the leader's table of matches lagged by up to a tick. An image that started within it was not told what it had lost. | Each flush updates the table. |
| 4102184, 4125092 | **older bytes under a newer version's name** in one member's `versions/` | A copy onto a copied tree kept the occupant of a path that had changed, because its first source lacked the file. | It sets the occupant aside, so that another member supplies the file. |
| 4306707 | **older bytes at two paths** of one member's output tree, and three files missing | The source's uplink took the files after the export had listed them. The copy got "absent" for their content, kept the occupants, and asked no other member, because a listed name counted as supplied. Reading the code showed a second race: a file taken between the export's two passes got no entry at all. | Both now have the effect of a file taken before the export: the copy clears the changed name, and another member supplies it. The test takes the file before each of the source's four accesses. |
| 4612092 | a current file of a copied tree was set aside, and appeared again | **That fix, and the one before it.** The source's uplink took the file during the export, so the copy took the occupant for an older version. The tree had been copied after that delivery. | The other members compare the occupant by its digest first, and it is set aside only if none has confirmed or replaced it. Comparing size and time would keep an older version that has both. The seed passes with this patch at its commit, with the same race, and so do 2,000 new histories. |
| 3018618 | a removed file stayed in `growing/` | A resumed copy of everything knew no changes. | It removes or replaces what its first attempt has placed, by the source's change log. |
| 4218091 | a member lacked three files | **That fix.** The change log merged a delivery into the removal of its occupant, so the resumed copy removed a current file. | The log keeps both, and the copy spares what its source has. |
| 3012025 | a link appeared twice | The first source lacked it, so the copy removed it, and the second supplied it. | A name in `versions/` is never reused, so its occupant stays. |
| 4126499 | a copied file appeared twice | An uplink took it between two supplements. | The copy remembers what any source has sent. |
| 4011703 | an older version got a newer time | A copy of everything kept a file with the same bytes, and set its time. | It does so only without other links. |
| 3009729, 4020795 | a blob stayed for 10 minutes | A copy had overtaken its segment. | A copy expires the earlier blobs. |

### Faults that a single base has too

| Seeds | Cause | Fix |
| --- | --- | --- |
| 3016299 | A renamed growing file was listed with its new path and its old link, between two updates. | The first one clears the link. |
| 3015286 | A request named a delivery and its duplicate. An acceptance of a restored station, still on a relay, answered the first, and the resend answered the second. | A delivery after the duplicate answers both. |
| 4004166 | A bundle of seven files needed 164,096 bytes of a base with 163,840, and waited for good. | A bundle is at most half of the base's quota, once the station has heard of that. |

### Faults of the checker

| Seeds | Why it was wrong | Change |
| --- | --- | --- |
| 3005521, 3018307, 4108387 | A copy keeps an inode if a later delivery has the same bytes and time. The checker then gave its link in `versions/` to the later one too, or the uplink's removal to the earlier one. | A link keeps its delivery, and a removal counts for both. |
| 4008606 | A request that fails with its leader's term can still be committed. | It is unknown, as after a crash. |
| 4013799 | It inferred a bundle's ack from those of its members. A leader can die between the two. The next one needs the pieces again, of which a flipped byte had left 7 of 8, and the station was wiped. | No inference after a new term and a lost station. **The pieces stay on the relay until the operator expires the bundle,** which the station lists as `source-lost`. |
| 4125419 | The hook of a growing file was due during 57 s without a leader. | That time does not count. |
| 4219740 | A hook ran before its leader listened, so the checker waited for the end of the process instead of the term. | That run is excused like one at the end of a term. The other members keep the file, because its archival was committed and its removal was not. |
| 4201448 | The trial ended after two rounds, when a restored station without files still awaited its round trip to the base. | It makes further quick rounds while a station shows `store_behind`. The seed passes with one. |
| 4127448 | An audit counted a piece whose byte was already flipped. | That holder is damaged, as for a whole file. |

### Mutants

The early ack is caught at seed 81. The empty voter, which seed 470 once caught, survived 1,000 seeds, because a history loses a disk only when all have caught up. `TestScenarioEmptyMemberElectsNobody` catches it at once.

## What remains

- **Seed 4613141 at 0836f213: a relay keeps a delivered bundle for one more round trip.** The leader died during the delivery of the bundle's only member. A successor acked the member but not the bundle, whose staged
  pieces it lacked, and a flipped byte had left the relay 15 of 16. This is 4013799 with a station that still has its store: it expired the bundle at its next contact, and the relay dropped the pieces within the next round.
  No file was at risk. The checker infers the bundle's ack from its members, and is unchanged, so such a history still fails.
- No member checks its copy of the state against another's. A damaged index is repaired only once its member leads, and a copy can spread it.
- A link in `versions/` that a program has taken comes back if a crash repeats its command. It has the same inode, and the checker does not count it.
- The change log drops what every member has once it has 4 MiB. A tree from an older image is compared whole, and keeps what the hook has removed since.
