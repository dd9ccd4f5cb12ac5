# C14: A file that changed between its hash and its rename was delivered

The promise check found this in its first trials, and its author took it for an error of the check (error 1 in
[promise-check.md](../promise-check.md)). A model that reviewed the journal listed it again, as row 25 of its report b. The check paused the base and
flipped bytes in staged files that had passed the read-back. Four corrupt files then appeared in the output tree and were acked.

## Cause

The deliverer trusted the read-back however old it was. It can be hours old, because a new version waits for the hook of the one that it replaces.

## Fix

The assembly notes the file's stamp (size, both times and inode) before the read-back. The last step before the rename compares it, and hashes the file
again from the device if it differs. A file that has waited for a hook is always hashed again. After a mismatch the file is
assembled again, which discards only the damaged blocks.

A different stamp cannot simply fail the delivery: the base itself changes the change time when it links an unconfirmed file. An
unconditional second hash was rejected because it reads every byte once more and leaves the same window.

## What remains

A write between that `lstat` and the rename is not noticed, and neither is damage that the device does by itself. No order of system calls closes
that window, and the result is that of damage just after the rename. So the promise check still flips staged bytes only while the base is down.

## The row's second half

Row 23 of the same report says that a file vanishes without a name after damage to its spool file and to the station's index. I expected to need a mirror of the index, and
wrote the test first. It passed on the unchanged code: the catalogue in the station's gossip is a third record of each file. The station lists the ID as `source-lost`, and the base names
it after the next contact, also if both were destroyed before the first one (`TestBaseNamesAFileWhoseSpoolAndIndexAreDestroyed`).

A file still has no ID and no name if the catalogue is lost too, or if the station crashed in the seconds before that was flushed. The station then warns `spool_unreadable`. Closing
that would take a second synced write before each acceptance, which I did not build.

## Cost

One `lstat` for each file. An unconfirmed or deferred file is read once more, and other deliveries wait for that.

## Tests

`TestFileThatChangesAfterItsHashIsNotDelivered` and `TestDamageAfterTheReadBackIsNotDelivered` both deliver the damaged bytes without the fix.
