# `verify` reports versions as missing that `prune` deleted on a full disk

`history_check.py`, which a model wrote, found this with seed 93147. On a full disk, `prune` deletes first and records afterwards. The disk stayed full, so the second
attempt to record failed too. `prune` exited with 1, and `verify` reported eight files as missing until the next `prune`.

The base now keeps such removals in memory, and repeats the save every second. It still forgets them if it stops while the disk is full; the next `prune` repairs that.
Refusing to delete would leave no way to free the disk.

`TestVersionPrunedOnADiskThatStaysFullIsNotMissing` fails without the fix.
