# The clients' record of release 0.5.0

A model that had not written the code checked a single base after the last changes, with [a driver of its own](../test/client_check/trial.py). It uses only the command line
and the file system, and none of the project's checkers. **No trial lost, corrupted or repeated a file.** Two smaller faults are open.

## Promises, and the evidence for each

| Promise | Check |
| --- | --- |
| P1 | Each ID that `send` printed stays listed with its path and hash, under load and at the end. |
| P2 | Each exposed file has a content that was written. An uplink empties one station's directory, and never gets a file twice. No finished content is delivered under two IDs. |
| P3 | Each source that was neither expired nor deleted arrives. Protected files arrive after the loss of their station and two holders. |
| P4 | A killed relay lists the same pieces. Only the operator expires files. After the acks no node holds a piece. |
| P5 | The newest content has each path, and a marker follows its members. |
| P6 | A relay's disk has neither a marker from the content nor a path. Forgery was not tried. |
| `expire`, `request` | A member that expired before any contact never arrives. Exactly the expedited members cross a link for urgent files. A resend replaces edited and deleted members. `request list` has the open requests. |
| `files`, `wait`, `status` | What a station calls delivered is at the base at that moment. Twelve globs and two states agree with the full list, and so do the counts of `status`. |
| `verify`, `prune` | Their answers agree with the tree, also after edits and deletions. |
| event feed | A reader that resumes by its cursor through all faults gets each event once, and the same as a replay. |

## Method

Relays dial through a proxy that cuts contacts at a random time or byte. One relay has a quota of 3 MB, and one a disk of 24 MB. Relays are killed, paused and wiped. Stations and the base
are killed and paused, and their databases are overwritten, truncated or deleted. A power cut stops the base, and continues from a copy of its loop device after `e2fsck`.
One station watches a single directory, in which files are added, replaced and deleted, also half of them at once, and two growing files. The 32-core VM mostly had a load of 40 to 240.

| Trial | Options | Versions | Before the last changes (9df7a0fc) | After (d262a0f9, e6aef964) |
| --- | --- | --- | --- | --- |
| many files | `--watched-files 140000 --sent-files 200000`, once with `--name-padding 200`; 150,000 sent files before | 294,000 to 334,000 | 1 of 1 passed | 2 of 2 |
| large fleet, in which only two relays meet the base | `--stations 70 --relays 12 --sent-files 20000 --watched-files 2000` | 25,000 | 1 of 1 | 2 of 2 |
| ext4 without a journal | `--power-cuts ^has_journal --sent-files 70000 --watched-files 12000 --large-bytes 5000000` | 61,000 to 75,000 | 4 of 4 | 2 of 3 |

The last seven trials had 941,097 versions, 6,904 contacts of which 1,178 were cut, and 309 faults on nodes. Those include 34 power cuts, which left 220 entries in `lost+found`.
They expired 187 members of bundles. The six earlier trials had 603,150 versions and 250 faults. Four more runs served to debug the driver, and one of them showed the first find.

**The check can fail.** It detects each of 11 corruptions of a real record (`--mutate`). A base without `syncfs` broke nine rules, and a watch that omits the last range of a directory broke two.
It missed a watch that skips the first name of each range, probably because the boundaries move as the directory changes, so that those files are only late.

## Finds

| Symptom | Cause | Expected failure |
| --- | --- | --- |
| `events` and then `files` exited with 1, the latter after 7,979 of 24,978 rows. | A lookup met a damaged page, and the rebuild of the version table closed the files of a running scan. The driver now repeats such queries, which three needed. | `TestScanContinuesAfterARebuildOfTheTable` |
| Two omitted versions were back in `versions/` after a power cut, with the content of other files. `prune` kept them as edited. | Their removal is not synced, and ext4 had reused the inodes. `files` and `verify` were right. A sync of the directory would add a write to deliveries, and without a journal it only shortens the window. | `TestRemovedVersionStaysAbsentAfterAPowerLoss` |

A link with `min_priority = "none"` and no budget carries no list of pending files, so the base cannot expedite them by name. That is intended, and the manual now says it.

## Not covered

Restores, hooks, uploads, pushes, a full base or station, and power cuts of other nodes. A trial lasts minutes, so no relay became overdue, and none reached the six hours after which
a vehicle of a large fleet forgets records. The seed does not fix the timing.
