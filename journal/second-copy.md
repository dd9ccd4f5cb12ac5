# Keeping a file until it has a second copy

## Problem

An ack frees every other copy, so the loss of the base's disk lost whatever its hook had not uploaded. The options below were compared
by the cases that they get right, and only the chosen ones were built.

## Decisions

| Option | Defect |
| --- | --- |
| Ack only after the hook | An outage of the uplink would fill the relays and stop the fleet. |
| Report the uploads in a hint | A replaced base would withdraw it, and could not tell which files it has to fetch again. |
| **A cumulative fact, while the station keeps its copy** | Chosen. Relays still free on the ack, and no delivery depends on the new record. |

- **A hook that exits 0 has not always uploaded.** The packaged one succeeds for a missing file, because a crash can follow its own
  move. A base that is restored without its output would thus have archived its whole backlog. A run counts only if the file existed.
- **Once a fleet has had a hook, its absence frees nothing.** At first, one start without a hook freed every kept copy, and a replaced
  base with default settings lost the backlog that way. Exempting only the files delivered without a hook would still free a copy through
  its resend. Ledgers therefore keep the last statement with a hook, and the base keeps the hook's progress.
- **Kept copies count as free space.** They reuse the spool's retained layers. The oldest go first, at least 1% at a time.
- **A resend takes the place of its copy.** Otherwise a station that is full of copies would drop them to resend them.
- **Superseded versions return too.** Their resends lack the flag `Again`, and the base puts those in `versions/` without any other
  test. As a duplicate, such a resend would have counted as the station's confirmation of the newest version.
- **Only the ID sets travel.** A time for each file would defeat their range encoding. A node logs the time of the first statement
  that lists a file, so `archived_at` is within a minute at the base, and an upper bound at a station.
- **A backup needs no help from the daemon.** Logs are only appended to, and other files are replaced atomically. The history's tables
  are left out, because they might be newer than the copied log.
