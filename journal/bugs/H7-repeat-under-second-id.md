# H7: A restored base repeats a file under a second ID (partly fixed)

The simulation found this, and a model traced four of its seeds (section D of its traces). A restored base has a version in its history, and the same
version arrives under a second ID. The base cannot rule out a forgotten version in between or after it, and writes the file again.

## Fix

If the file is still at its path, the base now records that file as the delivery of the new ID, also while the ID is unconfirmed. It used to write a second copy to
`versions/` first. The hook still calls the file current only after the confirmation. `TestRestoredBaseDoesNotWriteTheVersionAtThePathAgain` fails without this, and
three rows of `TestEveryDecision` change one letter.

## What remains

| Repeat | Why it remains |
| --- | --- |
| An uplink has moved the file, and the station has lost its store | A, A and A, B, A look alike, and dropping the file is [H8](H8-revert-taken-for-duplicate.md). |
| The same, with a station that will answer | The traces propose to keep the file only in `unconfirmed/`, without a hook. That was not built: the bytes of a revert would have no upload if the station were destroyed. |
| The first delivery is known only by its ack | An ack has no hash. The version list could name the repeats, but the base would then ack a file whose bytes it may have lost. |
| After `confirm`, or from a disk image | No surviving node has a record of the first delivery. |

`TestRestoredBaseDoesNotRepeatAMovedFileUnderASecondID` shows the second, and is expected to fail.

**Since the [import](../restore-by-import.md).** The row of the first delivery has its hash. The tests above are no longer expected to fail.
