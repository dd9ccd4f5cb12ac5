# How a member of the base group rejoins

## Problem

Raft assumes that a member never forgets. Ours can return with an empty disk, a copy, or a disk image. With an image it cannot even know. Such a member may vote twice in a term,
follow a deposed leader, or elect a member that lacks an acked row. etcd's library also panics when a heartbeat commits beyond the end of the log, and its leader never sends an entry twice in one term.

## No rule is both safe and live

Take three members. A and C have committed a row that B lacks. A is set back to an image, and C is cut off. To A and B that looks exactly like a power cut after which C does not boot.
In the first case they must wait, and in the second they must go on.

| Rule | Empty disk or copy | Image | Power cut, and one machine stays dead |
| --- | --- | --- | --- |
| Trust the disk, as etcd does | unsafe without an operator | unsafe | goes on |
| Rejoin under a new ID, as a learner, on local evidence (the plan) | safe, but needs both others for two changes of members | unsafe | goes on |
| After every start, wait for all others | safe | safe | stops until an operator comes |
| That, and demote a dead member after some seconds | safe | safe | stops if the machine dies in the cut |
| **Wait for all others; without evidence of a loss, for 30 s at most** | safe | safe, unless the only other holder is unreachable for those 30 s | goes on after 30 s |

I chose the last. A power cut that kills a machine needs no operator, and restoring an image does, who can see that a member is missing. If the remaining case happens, the member with the
other history reports `ErrDiverged` on its return instead of continuing (`TestImageBesideALongPartitionIsReportedAsDivergence`). That check compares terms, so equal terms can hide it. The fleet's acks
still reveal the loss, as at a restored base.

## The rule

A member never has to detect that it is old. It asks all others for their term and the end of their log, adopts the highest term without a vote, and then votes as if it had the newest of those logs, its
**floor**. It does not campaign until its own log has reached the floor. It keeps its ID, and its confirmations count at once. If the leader believes that it has more than it has, it raises the term, which costs one election.

I first wanted answers from only enough members to meet every quorum. With five members that is unsafe: a silent leader can hold the member's old confirmation and complete its quorum later.
I also considered forbidding a stale member any vote. A group of two then never elects again after a wipe, and a group of three stops if the leader dies during the catch-up.

## What the simulation found

| Finding | Fix |
| --- | --- |
| An image from when the second member was still a learner led alone, beside the real group (5 of the first 100 seeds). | Ask the learners too. |
| A member below its floor dropped its requests for votes, but a sole voter needs none and elected itself. | Give Raft no ticks below the floor, and make it forget a silent leader. |
| A delayed heartbeat committed beyond a wiped log, because its sender had stepped down and answered without a match. | Keep the matches until the term changes. |
| Content from just before a promotion was only on the former sole voter, which was then wiped. | None. A new voter protects only what it has copied, and `CompleteIndex` says how much that is. The check now waits for it. |

An image from before the first addition of a member is a base of its own, and is left to the detection of a second base.
