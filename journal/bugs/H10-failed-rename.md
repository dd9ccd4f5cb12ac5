# H10: A rename that took effect and failed repeated a file (one of three parts)

A model that reviewed the journal listed this as row 27 of its report a. It has never been seen on real NFS. There, a rename whose request is sent twice can
take effect and return an error. The base then looked for the file at its destination, and if an uplink had already taken it, pulled and delivered it again.

## Fix

The base now checks the source just before the rename, for [C14](C14-damage-before-rename.md). If it is gone afterwards and the staging journal is still there, the rename counts,
which is the rule that a start already applies. Without the earlier check this would have acked a staged file that someone had deleted;
`TestStagedFileThatIsDeletedAfterItsHashIsNotAcked` guards that. A deletion between those two system calls would still be taken for a delivery, as one before a crash is.

Holding the file open and comparing its link count was rejected. It cannot see an uplink that deletes, and NFS keeps a deleted open file under another name.

`TestFailedRenameWhoseFileAnUplinkHasTakenIsADelivery` fails without the fix.

## What remains

A version whose station can no longer confirm it still waits for the operator. [exemptions.md](../exemptions.md) has the pair of histories that makes this necessary.

A version that loses only by its number [now waits for the order of its run](returned-store-loses-path.md). The numbers still decide if the station cannot give one.
