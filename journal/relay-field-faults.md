# A relay that needs no visit

## The index rebuild
One bad bit in the index made a relay read its whole disk before it served, and start again after each power loss. With
power that follows the ignition, that never ends.

| option | outcome |
| --- | --- |
| Free each pack once it is scanned. | Wrong. A piece is found at its last extent, and its first may be in a pack that was scanned earlier. |
| Freeze the old packs until the scan ends. | Not built. A full relay would free nothing on an ack. |
| Keep the intact records, and quarantine only the bytes that they do not cover. | Chosen. One bad bit hides one file, and the scan reads only the uncovered bytes. |

A lost record may be a removal, which leaves a stale entry. Entries that overlap are all dropped and found again, and
space that is released ahead of the scan stays quarantined.

## Read errors
Two failed reads in a row withdrew a piece, so 2 s of errors cost 64 good pieces. A delay alone would give up the whole
store during a longer outage. A piece is now withdrawn after 30 s only if another piece was readable in between. After
10 minutes it is withdrawn anyway, because a dead disk must stop counting towards protection.

## The forgotten visit
A relay that was stopped after each contact forgot the base. The guess was a missing flush. In fact the visit was saved:
the archive replays every version of the node's own profile, and the ledger inherited the first. The same bug reverted a
restarted base's requests. It now inherits the newest. For routing, such a relay had no known path to the base and no
history to forecast from. The simulator does not use the archive, so no simulated figure was affected.

## The scrub
It read 4 MiB a second whatever the store's size, and wasted its read-ahead on each call. It now reads the store's size
in a week, in batches of up to 64 MiB.

## The unit
`RequiresMountsFor=` stops a unit in a way that `Restart=` does not undo. `WantsMountsFor=` needs a newer systemd than
Debian 12 has. A script before each start mounts the nearest listed mount point instead. The unit, the NetworkManager
defaults and the udev rules were not run on a booted system. The unit passes `systemd-analyze verify`, and the
NetworkManager keys were checked against its manual pages.
