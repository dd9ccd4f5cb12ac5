# K3, K1: an old fleet's pushes blocked new ones

**Found by.** Entry 11 and entry 18 of the upgrade report, by an independent tester (a model).

**How it showed.** The base replayed a push with an invalid signature, and a node skipped a file.

**Cause.** push.state outlived the move.

**Fix.** It records its fleet, and forgets the history and the order when that changes.

**Cost.** None. A move before the first start of this release is not detected.

**Test.** `TestNewFleetRestartsTheSequenceNumbers`, test/cases/upgrade/old_fleet_replay_blocks_new_pushes.py.
