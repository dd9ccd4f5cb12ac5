# The second copy under simulation

This extends [the second copy](second-copy.md), and corrects its rule that a hook's run counts if the file existed before it.

## Problem

Seven of 114,000 histories failed with an early removal of a source or with a `status` that disagreed with `files`, and none was traced.
The simulation also never destroyed the base's output, so nothing tested the purpose of the kept copies. Two tests with real processes
covered one loss each, without any other fault.

## The seven seeds

| Seeds | What the trace showed | Fix |
| --- | --- | --- |
| 528170, 578376 | The uplink took the file 20 and 48 ms before its hook ended. The base had seen the file, the hook had not, and the packaged hook succeeded for any missing file. | `COURIER_IS_MISSING` says what the base saw. The hook fails if the file has vanished since. |
| 505254, 573273, 596532, 703707 | Each audit ran while the base's disk was full. The history had entries whose fsync had failed, so `files` listed them, while `status` counted acks. | `status` counts the union of both. |
| 548414 | A full station expired a file, could not save its ledger, freed the file and lost power. Only its history had the expiry, and `status` looks for overtaken expiries in the ledger. | A start copies such expiries to the ledger. |

The earlier note on 528170 blamed the base's emptied store. That was a coincidence: 578376 has no such fault. The last row hid more than a
count, because no relay would ever have heard of that expiry.

The base cannot close the first race alone. A file that is gone after the hook was moved either by the hook or by another program.

| Option | Defect |
| --- | --- |
| Count a run only if the file still exists | A moving hook would archive nothing. |
| Give the hook a private hard link | A moving hook would delete the link and leave the file. It also needs hard links. |
| Run the hook again on such a link if the file is gone | A moving hook would upload everything twice. |

## The new features

`base-disk-loss` takes backups of the running base and destroys its disk, half of the time after a round trip with a failing hook. The operator
restores a backup or enrolls a new base, and runs the code of `recover`, also in the middle of the other faults. `hook-removal` and
`new-relay` are smaller. Every history also ends with a comparison of each node with its read-back.

I considered one disk loss after all other faults, which needs no change to the older rules. It would have missed most rows below.
A file may be lost only if the station's log has named it as dropped, or the station has lost it too. The log had only a count, which cannot tell
a permitted loss from another.

| Fault | Needs | Fix |
| --- | --- | --- |
| `recover` printed `done` without the superseded versions, because `verify` omits them when they are missing. | a backup with two versions | It asks which unarchived files the base lacks. |
| It also skipped a delivery without a record if a catalogue still had its path. | a pending file in the same catalogue record | The same |
| And one whose resend the base had dropped as a duplicate. | an unconfirmed version in the backup | Only a written resend stands for a recorded file. |
| The remote never got the newest version as current. Its upload as unconfirmed had freed the station's copy. | a restore, and then a disk loss | Such an upload counts only once the version proves to be an older one. |
| `recover` waited for ever for A. Its resend B was lost too, and the resend of B archived only B. | two disk losses | The station reports that a resend is archived. |
| The same, if the station had dropped B. | that, and a full station | A request fails together with that for its resend. |
| The same, for a file that had returned under the ID of its duplicate. | a wiped station and a moving hook | An upload also archives the earlier copies of that version. |
| An older version took the path, because a station resent its kept copy as the newest. | a station whose backup lacks the newer version | After a restore, only an unchanged source proves that. |
| The newest version stayed in `versions/`, because the resend of an older one had the same bytes and a higher ID. | two versions that differ only in their time | IDs order only copies of one version. |
| The same, because an older version was resent twice, and the second resend had the position of the first. | a restored station | A late resend competes with no version. |
| No station warned of a missing hook. The old base's statement had a higher sequence number. | a replaced base | The base repeats its statement when it is overruled. |
| An extended version stayed in the backlog for good, because the base had deleted it. | a removed hook | It stays for the next hook. |
| Stations freed their copies, because only the ledger said that the base had had a hook. | a removed hook and an emptied store, before the first contact | The hook's progress files say so too. |
| The same, because a cut contact brought an ack without that statement. | a station's first news of the base | The statement travels first. |
| A new relay never got a second stage. The base's copy, sealed to the old key, was refused while the enrollment's awaited space. | a full disk | It ignores the base's copy. |
| The same, because no node still knew that the stage had been released. | the loss of its settlement at the base and at every relay | The base's push history restores the settlement. |

I found the cut contact by reading, and no seed has shown it. For the lost resend B, a second resend that names A would have needed no new report, but would
carry the backlog twice. A new state in the catalogue would make a released base discard the whole record, so the report is a fixed reason.

Two of my scripted histories first passed without their fixes. In one the resends had not yet arrived when the second disk was lost, and in the
other no catalogue named the file. Reverting the fixes showed that.

## A full relay forgot its acks

One history failed without any of these features' faults. A relay with a full disk called a contact done, crashed, and listed the acked pieces again.
Its ledger could not be saved, and removing the pieces freed nothing, because their pack had other pieces and the disk could not punch holes.
A vehicle that is switched off at each stop would thus never carry an ack.

| Option | Defect |
| --- | --- |
| Call the contact done only once the acks are saved | The driver would wait for ever. |
| Delete a ballast file | Arriving pieces compete for its space, the log is rewritten whole after an error, and it works once. |
| **Overwrite a file that was allocated in advance** | Chosen. It holds 32 KiB, and does not help on a copy-on-write file system. |

## Results

Each row is another build, with all three features in every history, and from 60,000 on also with pushes. Most were stopped for a fix.

| Seeds | Histories | Failed |
| --- | --- | --- |
| from 20,000 | 1,494 | 3 |
| from 30,000 | 1,587 | 4 |
| 40,000 to 42,999 | 3,000 | 1 |
| from 60,000 and 70,000 | 5,702 | 4 |
| from 80,000 | 1,679 | 0 |
| from 90,000 | 1,490 | 1 |

Every failure was traced. The run from 40,000 destroyed 4,009 disks with 7,891 files in their backlogs, counted once for each disk. In the end 1,612 files were lost, because the station had dropped, lost or
expired them too. Half of the stations have room for only four to six large files.

The features were then drawn together with `edits`, which had been tested apart from them, and 47 of 5,500 histories failed. In the four that I
traced, the rules did not know that a sent file can be a delta against a delivery on the lost disk. Two clean sweeps say nothing about their combination.

A later run showed that the exemption for such deltas also excused files that the base only held back, so the history ended before the operator
had resumed delivery. An exemption can thus hide a wait by ending the trial. It now applies only after that step.

Two failures were errors of the harness, and both needed a crash in a new computer's first start. One dated a relay's enrollment too late. The
other removed a hook with which no surviving base had ever run.

Seed 1609046 at 75889d3 is a third. The harness reported that the hook was 10 s late for a growing file, 0.2 s after the base had linked it into
`growing/`. It took the file's age from its change time, which a link does not update on the simulated disk. The hook ran after 1.8 s.

## What is not covered

- The simulation runs `recover` only at a running base. For the stopped one, it calls the function behind the step `new-store`.
- All nodes have one version, so its read-back shows only that the version arrives. The relay that tries a staged push is never replaced.
- A short ack and a relay of release 0.2.0 carry no archival statement. A station that has heard from the base in no other way frees its copies.
- The unarchived bytes of an abandoned growing file have no kept copy.
