# Widening the promise check

Superseded by [deterministic-simulation](deterministic-simulation.md), for the exemptions.

## Problem

The [first check](promise-check.md) passed release 0.1.0 on over 100,000 files, and a review then reproduced dozens of faults
in that release. The check was blind in three ways.

- **Its model chose its workload.** It identified a version by its modification time, so it could never reuse a time, a
  content or a name. Most of the watcher's and the base's faults need exactly that.
- **A rule can pass by never applying.** The rule for `protected` bound 0 of 2,243 files, because random faults nearly always
  damaged more holders than a file tolerated. Nothing reported that.
- **Its exemptions were wider than the physics.** Any loss of a store switched P5 off, and an operator step expired files to
  unblock the base, which hid a real stall.

The wider check was again written by a model that wrote none of the product. On release 0.1.0, its two default trials reported
189 violations of nine rules.

## Decisions

**What identifies a file.** A version is now (path, time, size, hash), and one key can stand for several positions in a
path's history, as in A, B, A. The output's appearances must be a subsequence of those positions, and must end at the
newest acked one. A file that is written in place stands for all its prefixes, which are created in the model when a node
first shows one. Every other rule then applies to growing files unchanged.

**How to make `protected` bind.** Gentler faults would have raised the count, at the cost of every other rule. Instead there
are three checks: each listed line against its own holders; an audit against the relays' piece indexes while nothing moves;
and a final phase that loads the relays and then wipes the station and up to three of them. In two trials the first two applied
1,893 times and the third 32 times, where the random faults alone had bound 2 files.

**Counting.** Every rule goes through one function that counts it, and a rule with a count of 0 fails the run. That caught a
new rule at once: "a done contact has brought the acks" never applied, because all relays reached the base together. They now
also arrive one at a time. Each use of an exemption is counted too.

**The uplink leaves three tenths of the paths in place.** When it took every file within 40 ms, the base hardly ever had to
replace one, and the hook could hash its file in 350 of about 2,100 deliveries. Now it can in about 900. Bug 2 appeared with this change.

**Only half of the trials restore the base.** `courier confirm` ends every hold, so a trial that runs it cannot notice a
needless one.

## Bugs in the product

| | Found by | Bug |
| --- | --- | --- |
| 1 | seeds 1 and 101 | A watched file went A, B, A, and the station was restored to the first A. The watcher trusted that record, so the base kept B while the station said `delivered`. |
| 2 | seeds 2, 106, 111, 202 and 203 | A restored base ran a pending hook with the old version's hash, while the path had a version that it had forgotten. |
| 3 | seed 114 | A base that was killed could not take its lock 30 ms later. The inferred cause is a hook's process, which shares the lock until its exec. |
| 4 | seeds 1 and 2 | A push that the base lost with its store blocked every later push to its recipients. |

Thirteen scripted variations of the known faults found six more. A resent file did not replace its damaged copy. A resend
was never retried after its source was absent for 3 s. A file dated 2103 kept its path against a replaced station. A relay that
met a station whose clock was ahead was never overdue. A file that exceeded the base's quota filled the relays. Those five were fixed.
In the sixth, pieces of a lost file fill a small relay, which P4 forbids it to drop; it now names the file in a warning. Halving, zeroing or deleting each of
about 20 state files of a stopped fleet, one at a time, found nothing.

**The station that vanished around SIGCONT.** When the shell that started a stopped process exits, its process group is
orphaned, and the kernel sends it SIGHUP and then SIGCONT. The release dies of that SIGHUP without a log line, which a script
reproduced at the first attempt. The original exit status was not kept, so this is a cause that fits and not a proof. The daemon now
survives SIGHUP, every pause sends one, and each node's log ends with the exit status of each process.

## Errors in the check

Each of these narrows the check by the stated case only.

| Report | Why it was wrong |
| --- | --- |
| `verify` called an intact file changed | The restored base's record was older than the disk, so `changed` was true. |
| A relay dropped a piece of an undelivered ID | The station and the base had both lost the ID's record, so no listing could name its file. Or the station had given up reconciling it, and had never accepted it. |
| An acked prefix never appeared | The base deletes a version that the next one extends. It now counts as delivered within that version. |
| An ID changed its modification time | Reconciliation after the loss of a store compares only path and hash. |
| k pieces were never delivered | They were a reference whose basis was lost with the station. The check believes the base's reason only for watched or repeated content, and never for a `protected` file. |

## Review of changed tests

Changes that are not listed follow a new signature, or replace compressible input by random input under the same limits.

| Test | Verdict |
| --- | --- |
| `TestFileLargerThanOneRelayIsDelivered`, 3 rounds instead of 1; `TestFilesLargerThanEveryRelayDoNotBlockEachOther`, 5 instead of 4 | Weaker. Three disks that each make one trip used to deliver a file larger than each, and now only later ones do. That is the price of starting no file that the known relays cannot finish. |
| `TestFileThatArrivesInOrderIsNotReadBack` | It asserted the fault. Its replacement fails a write behind the page cache. |
| `TestFsyncThatFailsDuringAssemblyDeliversNothing` | As strict. The lock whose race its predecessor drove is gone. |
| `TestReplacedBaseDeliversOnlyNewFiles` | Stricter: the new file must arrive without an operator. |
| `TestResumedPieceEqualsTheWholePiece`, `TestQuotaKeepsTheUrgentShare`, `TestOnlyALastingReadErrorWithdrawsAPiece`, `TestScrubMakesOnePassAWeekAndNeverWrites` | Stricter: each keeps its cases and adds a bound. |
| `TestDeadOrAwayRelays` | Same limits, on stored scenarios. |
| `TestRelayLeavesRoomForWhatPeerLoadsAtStation`, now the transcript `small_disk.txt` | It keeps one of three cases, and fails if the disk is large. |
| `TestArbitraryProfilesGiveValidFutures` | It was deleted with the old forecast, so nothing fed the new one a stolen relay's histories. Written again as `TestArbitraryProfilesGiveValidContacts`. |
| `TestDeepQueueCrossesShortContacts`, `TestProtectedFileSurvivesLossOfStationAndAnyTwoHolders` | As strict. The first counts the same files from the listing, and the second confirms its copied base. |
| `TestIdleNodesWriteNothing` | It retried until 3 s were quiet. Its replacement observes 65 s once, and allows only the parity that a start computes ahead. |

### Restoring the weaker ones

Both tests of oversize files have their limits of 1 and 4 rounds again, for a station that knows its relays' routes. They keep 3 and 5 for a
new fleet. One round there requires the fault of 0.1.0: the first two relays would have to take 9 pieces before the station knows of a third.
If no third exists, only 5 other pieces then ever fit. `TestOversizeFileLeavesTheOnlyRelaysUsable` runs those same first contacts and
requires a file of 6 pieces to arrive. No such argument was made for the fifth round of the other test.

`TestRelayLeavesRoomForWhatPeerLoadsAtStation` has its three cases again, as the transcripts `small_disk*.txt`. The original still fails one case,
in which the fleet has one file and the present policy forwards it. In the case that the carrier has left the route, the backup is sent after 4, 20, 40
or 100 trips on the new route, but not after 2 or 10. The transcript uses 20. The cause of the result for 10 was not traced.

## Runs

These ran on a 32-core VM at a load average of about 100, with 2,000 files a trial. Seeds 200 to 205, 400 to 404 and 600 to 604 start on
release 0.1.0 and upgrade under load.

| Seeds | Trials that passed | Causes |
| --- | --- | --- |
| 100 to 115, 200 to 205 | 15 of 22 | Bugs 1 to 3; the release counts the base's pieces towards `protected` |
| 300 to 311, 400 to 404 | 1 of 17 | Bug 4; growing files and known content were new, and the check did not know their rules yet |
| 500 to 511, 600 to 604 | 16 of 17 | In seed 503, `wait` succeeded although two prefixes had not appeared. The hook had hashed both before the base deleted them, and only listings credited a prefix to its whole file. The saved history passes now that `wait` does too. |

## Mutants

`mutate.py` requires the intended rule to fail, not just any. In its one full run, 26 of 28 mutants were detected.

- **A restored base that holds nothing back passed.** Under random contacts, the acks returned before any stale copy. A phase
  now restores the base just after a delivery and lets the stale relays arrive first. It detects the mutant.
- **A `wait` that ignores whether the contact is done** failed the run, but not by the rule for done contacts. Its replacement,
  a relay that never deletes acked pieces, passed: a relay stops listing a piece before it deletes it. The rule now also
  requires `used_bytes` to fall. Two saved histories meet that, but the mutant has not been run to its end since.

## Open findings
- Seed 811: a restored base used 17,014,258 of 16,777,216 bytes, because every held file with a reference is exempt from the quota.
  Commit "Count files that the guard holds against the base's quota" narrowed that. With it, seed 819 alone of seeds 811 to 820 did not
  finish in 220 s on an overloaded machine, so it was reverted without a trace of the cause.
- Seed 2 with 1,200 files failed once, in the same build: the fleet stopped making progress, and the hook never ran for a watched file
  that had three IDs from three runs of its station. Two of them were "acked before the history was lost". A reference whose
  source was lost was also still held at the base. Either may be a fault of the product or of the check.
- After the revert, seeds 813 to 819 gave one more stall, in which a sent path ended without its newest version (P5), and seed 818 did
  not finish in 170 s. So the quota change was probably not the cause. No stall had appeared in 35 long trials before three small
  changes: the two to a node's flushes at its start and while idle, and the deferred snapshot. Rule those out first. The histories were not kept.
