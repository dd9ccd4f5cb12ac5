# The base discarded the last copy of a file as a duplicate

This was a suspicion in a tester's report (a model's), and real processes confirmed it. A base without a hook delivered a file and lost its output disk, but not its index. The station lost its store
before the ack arrived, and its watch accepted the file again. The base acked it as a duplicate, `remove_when = "delivered"` deleted the source, and `recover` found no copy. With a hook the same
steps lost nothing, because the station kept its second copy.

The base judged a duplicate by its history alone, since an uplink may have moved any file. It did so even if `recover` had already requested the file under its old ID. It then asked for the new ID, and that request raced with the ack.

## Fix

A file that has the version of an open request now answers that request, and takes its path.

| Option for a file without a request | Outcome |
| --- | --- |
| Deliver it again | Rejected. It breaks P2 wherever an uplink moves files. |
| Withhold the ack until the operator decides | Rejected. It fills the relays, and a base without an operator would stall. |
| **Ack it, and keep its bytes outside the output tree** | Chosen. `recover` names the copy. |

The base keeps the bytes if the original is absent, is not archived or awaiting a hook, and was delivered before a restore or before a start without a delivery log.

## Cost and what remains

Only an operator empties `duplicates/`. The base first stopped adding to it once less than a tenth of the disk would be free, which
brought the loss back on any disk that other data had filled so far. It now retains every such duplicate, and on a full disk the ack waits like that of any file. The loss remains possible for a file that someone deleted from an intact disk,
which looks like an uplink's move.

Two rows of `TestDuplicateOfAFileOnALostOutputDiskIsNotDiscarded` fail without the fix.
