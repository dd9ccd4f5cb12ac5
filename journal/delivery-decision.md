# One decision for each delivery

Superseded by [resend-requests](resend-requests.md), for resends; [restore-by-import](restore-by-import.md), for the gap and the unconfirmed state.

This entry supersedes the handling of occupants in [restored-nodes.md](restored-nodes.md). It also adopts, for a restored base, the
option that [version-order.md](version-order.md) rejected for a restored station: deliver to `versions/`, and move the file later.

## Problem

A restored base took its history for the whole past. It acked a reverted version without writing it, gave the path to a version
that was older than a forgotten one, and recorded a forgotten delivery as a duplicate, so that no hook ran. The outcome was decided
in four files, between system calls, and each knew a different part of what a restore means.

Reading for the same kind found three more faults. A hook that was pending in the backup uploaded its old version as current. A
file could not replace a directory of forgotten deliveries, or the reverse. A resend by pattern did not survive a restart.

## Decision

`placement.Decide` has no I/O. Its table test has 23 histories, each with 56 combinations of request, completeness and occupant.
Completeness is one value for each file, its *gap*: an earlier base has, may have, or has not delivered a later version of its path.

An ack has no path, so only the station can close a gap. These options were compared by the cases that they get right. Only the
last two were built.

| Option | Defect |
| --- | --- |
| Compare the acceptance time with the time of the restore | It compares two clocks, in whole seconds. |
| Compare modification times with the occupant, as before | An uplink removes the occupant, and `cp -p` reverses the order. |
| Hold the file until the station answers | The last files of a destroyed station would never be delivered. |
| Ask the station about each file when it arrives | Each file of a backlog waits one more round trip for its path, and is uploaded twice. |
| **The station answers a takeover with a version list** | Chosen. As a fact it precedes the pieces, so a backlog needs no further round trip. Release 0.2.0 neither writes nor carries it. |
| **Request a resend** | Chosen as the fallback. Every release resends only a newest version. It costs the file's bytes, and needs its source. |

`courier confirm` does not end the wait for the answer. The first idea was that it should, because the operator states that the
acks have returned. But an operator cannot see an ack that is on its way to the station, and the price of that error is an
overwritten newer copy instead of a repeat. So a base whose station is destroyed needs `--accept-versions`. Two tests relied on the
old behavior: one now makes a second round trip, and one passes that flag.

## Giving a file its path later

- The hook runs at once, as not current, or a destroyed station's data would never be uploaded. A hook may delete the file, so the base
  keeps a second hard link.
- The history had one entry for each ID. A set of promoted IDs beside it could not raise the file's version number, so an unconfirmed
  entry gets one revision instead.
- An ordinary delivery renames first and logs afterwards. A revision is logged first, because the second link already shows
  whether the rename is still due. After a crash in between, the previous version is kept twice.

## What the simulation found

The first version was run on 800 seeds with restores of the base, and without growing files or pushes.

| Finding | Fix |
| --- | --- |
| 21 seeds delivered a file twice. Most wrote two IDs of one version to `versions/`. I had done that on purpose, so that A, B, A would keep its order. | The second ID is a duplicate, and the file is ordered by its newest ID. 4 seeds remained. |
| In one seed, an ack outlived every copy of its run's order. No new file could be proved newer, so all stayed unconfirmed for good. | A file from after the clearance follows every unordered run. |
| Later runs: a station crashed between its first acceptance and the save of its run's order, with the same result for that file. | The next start declares that run. |
| Later runs: a forgotten version had the hash of the latest recorded one, whose name in `versions/` was taken. The path became unavailable. | Such an occupant counts as unknown. |

## Not solved

In the 4 remaining seeds both the base and the station had lost their stores, and the station accepted a recorded version again. Nothing
tells A, A from A, B, A then. The base repeats the delivery, because the other choice can leave B at the path. It makes the opposite
choice for an inquiry whose path is vacant or intact, or a station with a new disk would send its whole archive to any base that was
once restored.

## Without birth times

ext4 with 128-byte inodes reused the inode number of the `lineage` file within a few restarts. The change time cannot be stored in
the file that it describes. `name_to_handle_at` returns a handle that contains the inode's generation, and needs no privilege.
