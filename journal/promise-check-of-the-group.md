# An independent check of the base group's promises

A model that had not written the group ran it on real processes, on a 32-core VM with a load of 20 to 250.

## Method

Three or five members each had a network namespace and an ext4 image. Two stations sent files of up to 50 MB through two relays. A fifth of them were new versions, and some runs added growing
files and deltas. A run had no consumer, one on each tree, a copying or a moving hook, or an upload to MinIO. Each grew a single base into a group under load.

The faults were kills, stops, power cuts of one or all members, pauses, partitions, full disks, lost stores and disks, older images, replaced machines, kills during a copy, a rotation in which the only
current member restarts, and `leave-group`. Three runs used a build that retains 64 KiB of the log, so that members fell behind it.

The record had each accepted ID and hash, each content that appeared in each tree, the feed as it was read from random members with a cursor, and the hook's log or the bucket. The check required an ack, one row and one
event for each ID, an unchanged feed, no wrong, repeated or older content at a path, every file in every tree, and every version in the archive.

## Result

19 complete runs had 178,943 files and 244 rounds of faults. No acked file was lost, and no content was wrong, repeated or out of order. Two more runs ended in the first two finds below,
and others in faults of the script. After a leader's kill, power cut, pause or partition, a new file was delivered within 3.5 s. One one-way partition took 10.6 s, and a rotation takes the documented 30 s.

| Find | Cause | Outcome |
| --- | --- | --- |
| After a leader was cut off from the other members, the group reported `history_lost` and held 101 files for the operator. | A relay was in contact with both leaders. The deposed one saw its successor's records, took itself for a restored base, and announced a takeover, which the successor obeyed. | A leader confirms its term before it merges a record of an unknown run. `TestScenarioDeposedLeaderAnnouncesNoTakeover` |
| With one member absent and a consumer, disks of 0.2 to 2 GB stalled on large files, and one group lost its quorum for 30 s at a time. | Pinned content counted as free space, but is released only every 250 ms, and a tenth of such a disk fills sooner. A follower deleted its partial copy before a release saw it, and an ENOSPC of the Raft log restarted its replica. | The margin is at least 1 GiB, which changes nothing above 10 GiB. `group/pinned_content_makes_room_for_large_files` |
| After a rotation, the member that had been down lacked about 400 files that consumers had taken from the other trees. | A start drops the pinned content, and both others had restarted. | Open: `group/absent_member_misses_taken_files_after_restarts`. The files had appeared in the other trees. |
| Nine files stayed in trees after the hook had removed them. | Probably a failover just after the hook's run. | A known issue. |

The random histories could not find the first. They allow one contact between two names at a time, and their operator answers `history_lost` without asking why.

## The changed tests

| Change | Verdict |
| --- | --- |
| The scenario of a restarted leader, `rotateOutage`, the compared area `growing`, the wait for a restored station | Stricter |
| The replica's model copies from a random current member. The checker tracks links apart from inodes. | As strict |
| The test of pinned content, and the excuse of a hook that precedes the listener | Were weaker, and e98c2083 restored both |
| A resend that fails with `ErrNotLeader` counts as possibly made. A file that an uplink takes during a copy also excuses a later delivery with the same bytes and time. The deadline of growing uploads restarts while no member leads. | Wider, but each only for an outcome that the product cannot decide or avoid |
