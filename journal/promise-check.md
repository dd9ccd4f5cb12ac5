# The independent promise check

Superseded by [wider-promise-check](wider-promise-check.md), for the workload and the rules.

## Problem

The store tests and the emulator were written with the code, and share its assumptions. The emulator also strikes only
between time slices, never during a commit. The check in `test/promises` was written separately, by a model that wrote none
of the product, starting from this list of what the design and `docs/` promise.

| Promise | Observable consequence | Rule |
| --- | --- | --- |
| P1 | An ID has the offered size and SHA-256, and names one file for good. A repeated `send` creates no second ID. | wrong acceptance |
| P1 | A refused file is never stored. The exit code agrees with the lines. No node exceeds its quota. | quota |
| P2 | Whatever appears has an offered path, content and mtime. | corrupt |
| P2 | It appears once, also when it is sent again after its station lost its store. | delivered twice |
| P2, P3 | Nothing is listed as delivered before it appears. Every accepted file and the last content of every watched path appears. | lost |
| P3 | k distinct pieces anywhere suffice, and `protected` holds within its tolerance. | lost |
| P3 | Acks return, and acks and expiries free every piece. | stalled |
| P4 | No source, piece index or watched file vanishes before its file appears or is expired. | dropped early |
| P5 | The newest version takes the path, and an older one never does afterwards. | version order |
| P6 | A relay's directory and listing have no path or content. A stolen relay cannot send or expire. A revocation at the base locks it out everywhere. | theft |

Not covered here, but by other tests: power loss (`vfs` tests in the stores), forged protocol messages (`test/faults`),
`send --again`, a revoked station's cut-off, and a base that loses both copies of its history.

## Decisions

**Which files a station's lost store excuses.** Three options:

- Excuse everything pending at the loss. That would hide a fleet that never delivers without its station.
- Stop all traffic after the loss and count pieces. That is exact, but takes the load away from the recovery.
- Count distinct pieces at the end, and separately forbid any piece to vanish without a fault. Chosen: together the two
  are exact for every piece that a listing has seen, and need no pause.

`files --json` had a node's piece count and the gossiped `distinct_pieces`. The first cannot tell copies from distinct
pieces, and the second is the product's own opinion, so it gained `piece_indexes`.

**"Before" without a clock.** The uplink empties the output tree between the end of each listing and its event. If a
piece is missing legitimately, the appearance therefore precedes the listing in the history, at any speed.

**Work, not time, ends a trial.** The load and the faults wait for each other. The two default trials passed in 330 s on
2 cores with a load average of up to 69.

**Faults wait for a write.** A node is idle most of the time, so each fault strikes within 50 ms of a change in the store,
or after a second without one.

## Bugs in the product

1. **The base claimed a damaged piece again after every restart** (seeds 113 and 201). Discarding a block changed only
   memory, and the journal restored it. Until the next scrub, which needs an idle base, the base declined a replacement and
   counted the piece towards `protected`. No wrong byte could be delivered, because assembly checks every block. A discard
   now triggers a rewrite of the journal; `TestWithdrawnPieceStaysWithdrawnAfterARestart` fails without that.
2. **Restoring an older version made it the newest.** Seeds 3007 and 3023 damaged a spooled file beyond repair after newer
   versions of its path had been accepted. The station matched a repeated send only against the newest version, so the remedy
   in the manual gave the file a new ID. Old content then superseded the newer at the base, and the old ID stayed
   `source-lost`. The earlier runs, of 630,000 files, had not met it. The station now also matches lost versions;
   `TestRestoredOlderVersionKeepsItsIDAndStaysOlder` fails without that. That test is the evidence for the fix: the two later
   runs restored only one damaged source each.
3. **An ack on a full disk erased every record of an ID** (seed 5007). The station removed the spool file although it could
   sync neither its index nor its history. After a crash, a repeated `send` created a second ID; the base still delivered once.
   Syncing the index at each acceptance would cost an fsync, and can fail too. A spool file that the index lacks now stays until
   the history is synced, so a full disk frees the last second's files later (`TestAckOnAFullDiskLeavesARecordOfEachID`).
4. **Recovered records had no sync marker** (seed 6002). A relay was killed, restarted and listed its pieces. After a flipped
   byte in its index it dropped ten of them without a rebuild. A log tells damage from a torn write by a later marker, and a start
   wrote none after the records that it recovered. It now does. The store no longer existed, so the cause is inferred from the
   logs; `TestDamageToRecoveredRecordsIsNotATornWrite` reproduces it. Damage before that start still looks like a torn write.

### Found by reading

The piece layout, the base's hashing, the history's start and admission were then rewritten. Reading that diff gave four bugs
which the check had not met. Each has a test that failed before its fix.

| Bug | Fix | Test |
| --- | --- | --- |
| An fsync failed while the assembly of a file that was hashed on arrival waited for its lock. The file was delivered and acked with writes that may have been lost. | The arrival hash counts only while every block is present. | `TestFsyncThatFailsJustBeforeAssemblyDeliversNothing` |
| A start from the summary no longer repairs old entries. An interrupted delivery whose previous version had a damaged entry failed every start. | The start leaves it to maintenance. | `TestInterruptedDeliveryIsLoggedDespiteASummarizedDamagedEntry` |
| Large files waited for an older one that is never settled: one whose piece fits no relay, or a relay's piece of a lost source. | They wait only for a file that can take the disk, and for one with fewer than k known pieces only 30 days. | `TestUncarriableFileDoesNotBlockOversizeFile`, `TestUncarriableFileDoesNotClaimBaseSpace`, `TestLostFileDoesNotBlockOversizeFileAtARelay` |
| After 30 days a relay filled every carrier with the same indexes of an oversize file. The previous row's last test showed it. | Indexes that no carrier has go first. | That test, and `TestOldOversizeFileIsForwardedBeforeItIsCopied`, written after the fix |

Hashing from checkpoints does prove the file's SHA-256: the first segment starts from the initial value, and each must end in the
value from which the next starts. It proves it of the bytes passed to successful writes, not of the disk. The earlier read-back
mostly came from the page cache, so it proved little more, but the unchecked window now lasts a whole transfer. P2 says so.

Not fixed: a file that fits on relays but not at the base still holds their space and later oversize files until it is expired.
By reading, a relay's fragments can keep an ack from restoring up to two pages per extent, which admission's argument ignores.

## Review of changed tests

Every change to an existing test during that rewrite was read by someone who had not made it. Those not listed only
follow a new signature or layout, or add cases.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestDeadOrAwayRelays` | The median of five seeds and two fleets, instead of one seed | Weaker: the previous policy passed with ratios of up to 2.21. Replaced, as described below. |
| `TestPrefixHasOneWriterAtItsOwnStripe` | No space used after the ack, instead of one copy before it | Weaker: a duplicate could stay until the ack. It now requires both. |
| `TestFloodOfHintsFitsInARelaysMemory` | Three authors; then a pause after every 256 records | The pause eased the flood. The mock now reads while it writes; the peak is 176 MiB. |
| `TestDuplicatePieces` | Its original workload again | Stricter: the previous policy fails with 2.2%. The new one also passes the eased workload. |
| The same, later | Three seeds, after the control failed with 6 files against 4 | As strict: each seed keeps the limits, and the control needs 2 times the sum instead of 1.5 times one seed. |
| `TestReadOfReusedSpaceSendsNoForeignBlock` | A full store, to force the reuse | As strict: it fails without the checksum's salt. |
| `TestReplacedHintsDoNotAccumulateForASlowPeer` | Another kind of hint, of the same size | As strict |
| `TestParityCache` | 168 reads instead of 30 | As strict: one pass of the new layout, where two need 320 |
| `TestStripesCoverTheFileWithLittlePadding` | Up to 4 KiB of padding per piece, instead of 1 byte | Follows the format |
| `TestUnavailablePathsGoToVersions` | The unordered version has another epoch | Necessary: one run's versions are now always ordered |
| `TestEmptiedStationWithAnUnsetClockSupersedesItsEarlierVersions` | Five paths instead of two | Stricter. The bound by modification time moved to `TestNewVersionsAscend`. |
| `TestRunbook` | A restored base needs `courier confirm` | Follows the product, which now stops at an unknown ack |

The dropout test first gained a limit on the geometric mean, and on the original seed. The next change of the scheduler (ed7844d)
failed it. These are geometric means for the held files, with 30 relays and files merged to 300 MB:

| Policy | Ratio to the oracle, 5 seeds | 16 seeds | 40 seeds | `byte_p99`, 40 seeds |
| --- | --- | --- | --- | --- |
| b889b15 | 1.47 | 1.28 | 1.28 | 62.4 h |
| before ed7844d | 1.13 | 1.04 | 1.04 | 40.3 h |
| ed7844d | 1.21 | 1.10 | 1.11 | 41.4 h |
| ed7844d without outages | 1.44 | 1.46 | 1.37 | 66.4 h |

The change costs 2.5%, with a standard error of 2.7%; the rest of its ratio is a faster oracle. So five seeds, and above all one,
measure noise. The test now limits the median and the geometric mean of 16 seeds to the same 1.15, which rejects the first and the last row.
With 16 relays it keeps five seeds: even 40 do not separate those rows from the limit. A harmless change can still fail it, because
the standard error of 16 seeds is about 4%.

## Errors in the check

1. **It corrupted files that were already verified.** Seeds 4 and 5 reported 4 corrupt files. The check had paused the base
   and flipped bytes in staged files that had passed the hash check and waited for the group commit; they appeared
   as soon as it continued. A second hash before the rename would only move that window, at the cost of a second pass over
   every byte. The limit is now stated under P2, and the base's bytes are flipped while it is down. No rule changed, but
   this narrows the check: only `TestStagedBitRotCostsOnlyTheBlock` and its like now flip bytes under a running base.
2. **It assumed that wiping the base ends bit rot.** Staging is outside `store/` and survives. This is what turned bug 1
   into a report. A flipped byte now excuses one distinct piece until the payload is really gone. That no longer counts the
   same damaged piece twice, so the unit test guards bug 1; and it is stricter after a rollback, which used to renew the allowance.
3. **The last faults struck an idle fleet.** The load followed the mean progress of all nodes, and the base was slowest.
   A run of seeds 100 to 123 was stopped for this after 15 minutes, without a verdict. The load now follows the slowest node.
4. **A stolen relay was not a lost holder of later files.** Seed 3013 reported 7 lost files. A stolen disk had collected
   them before its revocation reached the station. It was their only holder, which makes a file of tolerance 0 `protected`,
   and the station was then destroyed. That is one loss more than they tolerate, but the check counted only faults that
   followed a file's creation. A theft now counts for all files. This is slightly less strict: a station that kept counting
   a holder after receiving its revocation would be excused, which `TestRevocationSpreadsEndsContactAndPurgesCustody` covers.

A second model reviewed and accepted each replacement; the third only from its description, as it only adds load.

Two more expectations appeared once each in 92 trials. A second model reviewed and accepted both corrections.

5. **Pieces of lost files filled the base** (seed 5127). Eight flipped bytes on the only holder, and a wiped station, left
   k - 1 pieces of eight files in 14.4 MB of a 16 MiB quota. P4 forbids their eviction and P1 exceeding the quota, so three
   files of 4 to 5 MB waited. The runbook expires lost files, and the check had omitted that step. It now takes it, only in a
   stalled trial whose base is nearly full, and judges those files as if it had not.
6. **Both copies of a name were destroyed** (seed 5117): a spool file's directory beyond its parity, and then the index. The check
   required `source-lost` with the name. It now excuses what vanishes at that one restart, if both faults were injected and
   the station warns of it. This narrows the check: it excuses any nameless file at that restart, not only those of the damaged
   spool file. A third copy would only move the limit to three faults.

## The checks can fail

`test/promises/mutate.py` first requires each test to pass, then to fail with one safeguard removed. All did.

| Removed | Test | First message |
| --- | --- | --- |
| acceptance fsync | `station.TestFaultsDuringAcceptanceAndAcks` | a torn spool file remains after every ack |
| piece fsync | `relay.TestFaultsLoseNoConfirmedPiece` | a confirmed piece is lost or corrupt |
| delivery fsync | `base.TestFaultAtEveryOperationDeliversExactlyOnce` | the uplink's file is partial or corrupt |
| hash check | `base.TestHashMismatchDecodesOtherSubsets` | the wrong file is delivered |
| hash check on arrival | `base.TestWrongFileThatArrivesInOrderIsNotDelivered` | the wrong file is delivered |
| comparison of the checkpoints | `manifest.TestHashCheckAcceptsExactlyTheContentWithTheSHA256` | wrong content matches |
| duplicate check | `base.TestMovedFileIsDeliveredAgainOnlyOnRequest`; the promise check | a second copy; "delivered twice" |
| epoch change | `station.TestOldAckCoversNoFileOfARestoredStation`; the promise check | an old ack covers the new file; contacts never become done |
| (an ack also covers the next ID) | the promise check | a file is listed as delivered before it appears |

The promise check cannot notice the first six. SIGKILL keeps the page cache, and every flipped byte is caught by a block's
checksum before the hash sees it. `TestCheckerJudgesExampleHistories` makes each rule fail on a written-out history.

## Runs

All ran on a 32-core VM that other jobs kept at a load average of 40 to 640, so the wall times say little.
No run had a lost file or a second delivery, apart from those of the check's errors 1, 4, 5 and 6.

| Seeds | Stores on | Files accepted | Excused | Node faults | Link faults | Wall time | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 to 6 | tmpfs | 6,882 | 1,063 | 641 | 373 | 115 s | the check's error 1 |
| 100 to 123 | tmpfs | 110,810 | 10,509 | 2,486 | 4,463 | 520 s | bug 1 and error 2, in one trial |
| 200 to 215 | tmpfs | 61,533 | 5,113 | 3,318 | 4,261 | 644 s | the same; started before the fix |
| 300 to 307 | tmpfs | 82,030 | 14,259 | 1,689 | 2,509 | 400 s | passed |
| 400 to 415 | disk | 30,657 | 3,316 | 3,331 | 2,244 | 214 s | passed |
| 500 to 503 | tmpfs | 5,579 | 1,038 | 423 | 265 | 126 s | passed, with the race detector in every process |
| 1000 to 1023 | disk | 106,601 | 13,618 | 2,516 | 4,492 | 502 s | passed |
| 2000 to 2025 | disk | 114,467 | 14,799 | 2,713 | 4,113 | 242 s | passed, at commit 21c4a55 |
| 3000 to 3025 | disk | 109,743 | 17,694 | 2,728 | 3,000 | 212 s | error 4 |
| 3000 to 3025 | disk | 113,913 | 19,066 | 2,720 | 3,001 | 131 s | bug 2, in two trials |
| 3000 to 3025 | disk | 112,071 | 19,584 | 2,740 | 2,984 | 130 s | passed, at commit 6712a05 |
| 4000 to 4025 | disk | 110,273 | 16,260 | 2,739 | 2,962 | 139 s | passed, at commit 6712a05 |
| 5000 to 5031 | disk | 56,780 | 9,259 | 3,350 | 2,123 | 8 min | bug 3 |
| 5100 to 5159 | disk | 105,984 | 19,041 | 6,306 | 3,890 | over 20 min | errors 5 and 6 |
| 5200 to 5202 | disk | 62,434 | 7,447 | 318 | 1,322 | 355 s | passed |
| 5300 to 5303 | disk | 4,621 | 872 | 413 | 332 | over 10 min | passed, with the race detector in every daemon and command |
| 5400 to 5415 | disk | 22,099 | 3,045 | 1,662 | 1,041 | 328 s | passed, with the expiry of error 5 forced for 35 files |
| 6000 to 6025 | disk | 124,511 | 10,488 | 2,697 | 7,084 | 1,280 s | bug 4 |
| 6100 to 6101 | disk | 30,521 | 7,430 | 207 | 697 | 419 s | passed, with enough files for the base's history summary |
| 7000 to 7025 | disk | 114,214 | 13,858 | 2,738 | 3,314 | 191 s | passed, at commit ce1979b |
