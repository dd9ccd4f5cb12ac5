# Data sets

## Problem

In a trial as a polar programme, a cut contact left 6 of a run's 12 files at the base, together with its `COMPLETE` marker. A pipeline that waits for the marker then starts on half a run.

## The rule

A marker's manifest names the IDs of its members. The base holds the marker, without an ack, until it has them all, or until the marker's path has a later version.

Members stay ordinary files, so bundles, relays of 0.4.0, expiry and crashes need no new case. A held marker is a staged file like a delta that waits for its predecessor: the station and the relays keep
it, and a base that loses it gets it again. The history entry keeps the list, so that the upload waits by the same rule, a resend is a marker too, and the event feed needs no state of its own.

| Option | Why not |
| --- | --- |
| The station sends the marker once it has the members' acks | No format changes, but every set takes another round trip, which is days. The base could not show "9 of 12". |
| The base hides the members, and renames the directory | Acked files would wait outside the output tree, no object store has such a rename, and a watch learns of a set only after it has sent most members. |
| A list of paths and hashes travels as a file | It survives new IDs. But it is a file that users did not send, and a program may move it away before the base has read it. |
| The list is a gossip record | Relays of 0.4.0 drop it. |
| **IDs in the marker's secret** | Relays of 0.4.0 refuse a manifest above 6,656 bytes, which leaves about 1,500 ranges. |

None of the others was built. One `send` gives a few ranges for any number of files. Two runs that are written at once alternate their IDs, and so the station joins the closest ranges across files
that are pending or delivered. The marker then also waits for those, which were accepted at the same time and have the same priority. That errs only towards waiting: if one of them expires,
the marker names it as a problem, and the set must be sent again.

## What testing changed

- A relay that held a waiting marker told its driver `blocked`, because the base had all pieces and gave no ack. The base now lists its held markers among its staged files, a hint that 0.4.0 knows.
- A plain `send` of an unchanged marker with a higher priority gives it a second ID, which would have been an ordinary file. It now inherits the members.
- A marker whose set can never complete would have stayed pending for ever after the set was sent again. Hence the second half of the rule: such a marker can no longer take its path.
- With `remove_when`, a walk of the directory misses the members that are already deleted, so the watch also asks the store.
- After a restore, an imported row says that a member was delivered, although the disk may lack it. With a hook, only a check every 15 s noticed that, and a marker could pass first.

`uplink/marker_follows_members_through_kills.py` passed with 400 and with 2,500 members a set. By hand, a base of 0.4.0 refused a marker that came through a relay of 0.4.0, delivered everything else,
and delivered the marker after its upgrade. A station that lost its store between the members and the marker completed the set once, under new IDs.

## Limits

- While a second set at the same paths arrives, the first marker stands beside members of both. Withdrawing it would need a flag in every member, and a removal that a hook cannot make.
- The simulation's random histories have no sets.

[An independent trial](archive-trial.md) removed three further limits, and found two more ways for a marker to come early.
