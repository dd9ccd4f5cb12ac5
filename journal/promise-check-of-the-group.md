# An independent check of the base group's promises

A model that had not written the group ran it on real processes, on a busy 32-core VM.

## Finds

| Find | Cause | Outcome |
| --- | --- | --- |
| With one member absent and a consumer, disks of 0.2 to 2 GB delivered no large file for over a minute, and the group lost its quorum for 30 s at a time. | Pinned content counted as free space, but is released only every 250 ms, and a tenth of such a disk fills sooner. A follower deleted its partial copy before a release saw it, and an ENOSPC of the Raft log restarted its replica. | The margin is at least 1 GiB, which changes nothing above 10 GiB. `group/pinned_content_makes_room_for_large_files` |
| After a rotation, the member that had been down for 5 s lacked about 400 files that consumers had taken from the other trees. | A start drops the pinned content, and both others had restarted. | Open: `group/absent_member_misses_taken_files_after_restarts`. The files are not lost, because they appeared in the other trees. |
