# Exactly-once delivery into a tree that an uplink empties

## Problem

A crash can fall between the rename into the output tree and the record of it. By the restart an uplink may
have taken the file, and an operator may have put another at its path. The output tree therefore proves nothing.

## Decision

An intent is durable before the rename, and `staging/ID.part` disappears only through that rename. An intent
without its `.part` file is a delivery. These alternatives were rejected by reasoning, not built:

| Option | Defect |
| --- | --- |
| Log the delivery, then rename | A crash in between acks a file that nobody received, unless recovery applies the rule above anyway. |
| Rename, then log; on recovery look at the destination | Delivers twice if the uplink was faster than the restart. |
| Intents in the delivery log, as first designed | If staging is lost and the log is not, every open intent reads as a delivery and is acked. In the staging journal they vanish together with the files, which are then pulled again. |
| `RENAME_EXCHANGE` to replace a version | Afterwards `ID.part` exists and holds the old version. With `--again` both have the same bytes and time, so recovery cannot tell. I asked for this operation before I saw that; df4288c removed it. A hard link into `versions/` and a plain rename keep the rule. |
| A marker file in the output directory to detect an unmounted disk | An uplink would take it. Staging is on the same mount, so its presence is the marker. |

The rule has one trap: an expiry after a failed rename would remove the `.part` file and turn into an ack at
the next start. The journal is rewritten without the intent first.

## Fault test

`go test -v -run FaultAt ./internal/base` injects a power loss, a lasting ENOSPC, one ENOSPC and one EIO at
every mutation, and a second power loss at every mutation of the recovery. It runs with and without an uplink
that empties the tree before each mutation. One run injected 8,251 faults and checked 13,105 disk images; the
counts vary with goroutine scheduling.

It found one bug. After a hash mismatch, decoding from another subset overwrote a reported piece while the
pieces that replaced it were not durable, so a crash left the base with fewer pieces than it had reported. The
subset is now committed first (b148148).

Each guard was then removed in turn, at b347042:

| Removed | Fault test | Other failing tests |
| --- | --- | --- |
| SHA-256 comparison | a file "is partial or corrupt" | `HashMismatchDecodesOtherSubsets` |
| duplicate check by content | "was delivered twice" | `MovedFileIsDeliveredAgainOnlyOnRequest` and 1 more |
| duplicate check by ID | passes | `MovedFileIsDeliveredAgainOnlyOnRequest` |
| fsync of the payload | "is partial or corrupt" | `ForgedBlockLeavesADurablePrefix` |
| fsync of the staging directory | reported pieces lost | `ForgedBlockLeavesADurablePrefix` |
| fsync of the intent | reported pieces lost | |
| fsync of new ancestors | "was acked but is lost" | |
| fsyncs after the rename | "was acked but is lost" | |
| fsync of the history | passes | `LogAndIndexRestoreEachOther` |
| fsync of the journal before pieces are reported | reported pieces lost | 4 |
| discarding blocks after a failed fsync | reported pieces lost | |
| keeping a file that has an intent | passes | `ExpiryAfterAFailedRenameIsNotADelivery` |

Two passes of the fault test show overlapping guards. The check by content also stops a repeated ID, except for
a file sent with `--again`. The intents restore an unsynced history until the journal is compacted.
