# The base evicts incomplete files

## Problem
Four stalls were reproduced on real processes.

| case | before | after |
| --- | --- | --- |
| The base has half of X from a lost relay; a full relay has all of Y | 0 of 2 files in 100 days | 2 of 2 |
| 13 of 16 pieces of a lost file fill the base | 0 of 3 later files | 3 of 3 |
| A file of 55 MB, 99 MB free | never delivered | delivered |
| 300 files, a disk with 100 inodes that an uplink empties | stalled | 300 in 19 s |

[admission.md](admission.md) calls discarding at the base a wrong fix, and it was while `protected` counted the base's
pieces. No rule for admission alone can help, because the base starts X and the relay takes Y before either hears of the
other. So `protected` and the relays' admission stopped counting the base's pieces, and the base may now drop them.

## When to evict
The base cannot tell a lost file from a slow one, and no deletion may depend on a clock. It counts the contacts in which
it refused something.

| option | verdict |
| --- | --- |
| Evict at once for any offer | Not built. Two files that each need two contacts evict each other for ever. |
| Evict only for an offer that completes a file | Not built. A file whose halves are on two relays never gets in, and a cut makes any offer incomplete. |
| Only an older file evicts a newer one | Not built. The lost file is the oldest. |
| Double a file's timeout at each eviction | Not built. The relay with the 13 pieces brings them again whenever there is room, so the lost file's timeout would grow without bound, and every later file's latency with it. |
| Double it only if the offering peers had k pieces together | Chosen. `TestPiecesOfALostFileDoNotBlockTheBase` sends eight files in a row past such remains, each within five trips. |

The counts live in memory. A base that restarts after every contact would never count to four, so one run in eight starts
as if it had. Storing the counts would need a format for a case that also takes a full disk.

## A wrong assumption
I assumed that the refused file gets the space that was freed for it. All scheduler tests passed, the random search too.
On real processes the second case never ended: the relay offered its oldest file first, the empty base took the 13 pieces
again, and the later file evicted them again. Each contact of 60 s moved 12 to 14 GB, and the last file stayed on the relay.
Freed space is now reserved, and a contact cannot restart a file that it has evicted.

## Room to decode
The base reported half of its free space, because a file that arrives as parity is written twice.

| option | verdict |
| --- | --- |
| Store parity in the places of missing data pieces | Not built. Decoding then overwrites its own input, and a crash loses the stripe. |
| Ask only for data pieces when space is short | Not built. The relays may have none. |
| Decode some stripes, commit them as data blocks, punch their parity out | Chosen, for when the free space is under twice the staged parity. It needs one stripe of room, and costs a commit for each 4 to 64 MiB. |

## Inodes
Staging took every inode, so no directory could be created for a delivery, and nothing left staging. It now leaves a
fifth of them, up to 1,024, and reports no free space at that point.
