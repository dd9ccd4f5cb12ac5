# Ordering versions without a clock

## Problem

A restored station does not know the versions that it sent after its backup, so its version numbers came from three lower
bounds of the time ([first-deployment.md](first-deployment.md#version-order-after-a-restore-with-a-wrong-clock)).
`TestEmptiedStationWithAnUnsetClockSupersedesItsEarlierVersions` now has five paths, and three of them kept the old content:
one accepted before the first contact, one whose old version was dated in the future, and one whose old version came late.

## Options

Only the last was built. They differ in which cases they get right.

| option | defect |
| --- | --- |
| Refuse files until the first contact | A station cannot tell a restore from a restart, and a blackout would refuse everything. |
| Seal the manifest again, with a higher number, when it first leaves | The spool has to be rewritten, and a version that has not left overtakes a newer one that has. |
| Order runs by their gossip generation | An emptied station starts at generation 1, so it would lose even with a correct clock. |
| Hold a late file in staging until the station has answered | If the station is destroyed, a protected file is never delivered. |
| Deliver it to `versions/`, and move it after the station's answer | The file appears twice, the hook runs twice, and the history needs updates. |
| **Each run signs the runs that it has heard of** | Chosen. It is never wrong, so the numbers remain as the fallback. |

This option had been rejected for two reasons, and both were mistakes. It need not be a hint that may arrive after the pieces:
as a fact it precedes them in every contact. And the history need not store a partial order: the base compares a file only
with the one that has the path, and raises the winner's number above the loser's.

The first design published a chain for each known order and extended them all. Each restore that nobody had heard of would
have doubled their number. One list, with a flag on the runs that follow all before them, adds at most one fact per restore.
A run adds 7 bytes, and only once it accepts a file, so a crash loop adds nothing; 1,000 runs take 7.1 kB beside the acks.

The bound from relays' contact times is removed. A relay that has such a time also has the fact, and a stolen relay could
forge the time.

## Not solved

A run that ends before it hears of the lost ones stays unordered, so the clock decides for the files that it accepted. The
next run could vouch for it, but would be wrong if the operator had gone back to an earlier disk: both cases leave the same
store and the same gossip. The same holds while every relay that the run has met has never heard of the lost run.
