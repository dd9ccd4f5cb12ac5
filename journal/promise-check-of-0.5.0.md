# The promise check of release 0.5.0

A model that had not written the code ran the three random checks with a single base, traced every failure, and fixed the losses and wrong answers.
Simulation seeds apply to the named commit. Those on real processes fix no timing. The 32-core VM had a load of 80 to 260, so contacts moved less than on an idle one.
The base group has [its own entry](base-group-simulation.md).

## Runs

| Commit | Check | Passed |
| --- | --- | --- |
| ebd83c81 | simulation from 5000000, on other machines | 50,326 of 50,350 |
| ebd83c81 | simulation from 11000000 | 1,999 of 2,000 |
| ebd83c81 | long trials (`TestPromisesHoldUnderFaults`, `-seed 5000 -trials 32 -files 2000`) | 31 of 32 |
| ebd83c81 | history check from 105000: 16 without a store loss, 8 with one and 8 with three | 30 of 32 |
| be96fbc3 | history check from 105100: 16 with one loss and 32 with three | 42 of 48 |
| shortly before 0b152f83 | "long" simulation from 11100000, `-steps 140 -enable base-restore,station-loss,watch` | 594 of 600 |
| 0eefb52c | history check from 105200: 32 without a store loss, 16 with one and 16 with three | 62 of 64 |
| a0296a0a | simulation from 5100000, on other machines | 17,991 of 18,000 |
| a0296a0a | from 5200000, `-steps 140 -disable small-relay` | 4,799 of 4,800 |
| a0296a0a | "long" from 5300000, also with `-disable small-relay` | 3,597 of 3,600 |
| cd4dc080, before the fix of 5109673 | history check from 105300: 16 without a store loss, 8 with one and 8 with three | 32 of 32 |
| cd4dc080 | long trials from 5100 | 20 of 20 |
| shortly before dc889793 | simulation from 11200000, `-enable base-restore,revert,hook-failure,base-disk-loss,remove-when -disable small-relay` | 900 of 900 |
| e6aef964 | [the final sweep](#the-final-sweep): simulation from 6000000 | 100,169 of 100,200 |

The first 32 long trials injected 3,515 faults on nodes and 2,579 on links. Of 64,640 accepted files, 51,493 were delivered and 792 expired. The other 12,355 were lost with their station's
store, and were not `protected` against that. That is 19%, against 8% at release 0.3.0 with 4,599 link faults. I attribute it to the fewer contacts on the busy machine, and did not test that. The later 20 lost 22% with 1,538 link faults.

**Mutants.** At aec7a8a8 the tests detected 75 of 76: 38 in the simulation, 16 in unit tests and 21 on real processes. The other removes a restored base's hold on files that its predecessor may have delivered.
The import now hides that unless an ack is late, and no test showed the repeat. Its detector is now `TestImportedFileWaitsForTheAckThatALateRelayHas`, which catches it.

## Faults that are fixed

Each test fails without its fix.

| Found by | Symptom | Cause | Test |
| --- | --- | --- | --- |
| 5037495 | The uplink kept B after A, B, A, and the base listed the second A as archived. | The import judged rows in the order of the export, which follows the station's clock or its acks. The second A came before B, and so looked like a duplicate. Each path's rows are now sorted by their numbers. | `TestRevertIsImportedAsADeliveryInAnyOrderOfRows` |
| 5109673 | The same | A duplicate of the second A was archived at once, because the first A had been uploaded. It had the lower number, so the restored base imported it as the archived delivery. It now awaits the upload of the copy that has the path. | `TestDuplicateOfARevertIsArchivedOnlyWithTheRevert` |
| a known issue | A file was acked without any copy. | Above 90% of its disk, the base did not retain a [duplicate of a lost file](bugs/duplicate-of-lost-file.md). | `TestLastCopyOfAFileSurvivesANearlyFullNewOutputDisk` |
| history check 105018 | An outdated file stayed in `growing/`, listed as `changing`, beside its delivered successor. | After the clock was set back, the first increment of a new chain ignored the number of its path's tip. An earlier fix had covered only whole files. | `TestNewChainFollowsTheEarlierOneAfterTheClockIsSetBack` |
| history check 105001 | The same | The base took a version with a higher number and an earlier time for one whose number it had raised. It now assumes that only of a restored store. | `TestIsNewerOrdersIncrementsAndVersions` |
| 5034551, long 11100347 | A delivered file was listed as held, relays kept its pieces, and `recover` never finished. | A replacement was acked when its version became settled. The expiry of the delta had settled that ID before, so the removal, which this release made incremental, never saw it. | `TestSecondReplacementOfAnExpiredDeltaIsAcked` |
| long trial 5011 | Two unchanged watched files needed `--accept-versions`. | The station was restored between its clearance and its export, which omitted cleared files. | `TestClearedWatchedFileNeedsNoOperatorAfterBothRestores` |
| 5021936, 5026306, long 11100530 | The same | The file also had an ID of an interim store, for which nobody vouches. An unchanged source now ends the wait of every copy. | `TestRepeatOfAnInterimStoreDoesNotWaitIfItsSourceIsUnchanged` |
| a known issue | The base asked for `--accept-versions` where `confirm` sufficed. | A file that repeats a held row counted as undecided. | `TestFileThatWaitsForTheAckOfALostCopyAsksForAConfirmation` |
| history check 105109 | `verify` missed versions that the base had removed as prefixes of newer ones. | It was killed on a full disk before it could record the removal. | `TestVerifyDoesNotMissAVersionThatItsSuccessorExtends` |
| history check 105119 | The hook ran again for a file that was listed as archived. | The base reported the result before it had saved it. | `TestArchivalIsSavedBeforeItIsReported` |
| history check 105205 | The same | A kill fell between the saves of the archived and the notified set. | `TestArchivedFileIsNotUploadedAgainAfterACrashBetweenTheTwoSaves` |

P2 permits the last two, but the fault case that runs four seeds of the history check could fail on them, as on the two faults of the clock.
5035598, a renamed growing file with its earlier link, was fixed by c79d1bd0. In 5016114 a bundle of 160 kB from a destroyed station never fitted a base of 164 kB, which 949cedd6 addresses.

**Wrong guesses.** For 105001 I first assumed that the version had the number of its file's time, and wrote a fix for that. The stored entries showed the number of a later increment.
For 105205 I had seen the window between the two saves when I fixed 105119, and judged it too narrow. A backlog of hooks widens it to seconds, and a later run hit it.

## Open

| Seeds | Issue | Expected failure |
| --- | --- | --- |
| 16 of the 24 at ebd83c81, and 7 of the 9 at a0296a0a; long 11100127 and 11100408; 9200179 at 04fefc08 with `-enable bundles` | Versions that wait for their successors fill small relays or a small base. For most I read only the features and the waiting files. In 5044889 the remedy, `--accept-versions`, then let an older version replace a newer one. | `TestSuccessorPassesARelayThatIsFullOfItsWaitingPredecessor` |
| 11001893 at ebd83c81, long 11100072 | A late record of the lost base begins a second takeover, which voids the stations' answers. A station that has lost its store since then repeats a file. For 11100072 I infer this from the missing answers. | `TestLateRecordOfTheLostBaseBeginsNoSecondTakeover` |
| 5117150 | A bundle exceeds the base's whole quota, because its station had last heard of a full base or of none. Replacing every bundle above the reported capacity would expire protected ones whenever a large base fills up. | `TestScenarioBundleFitsASmallBaseOfWhichTheStationHasNotHeard` |
| long 11100299 and 5301938 | A restored base lost a request. For the first I infer from the order of the contacts that it changed its requests before the relay returned the lost one. I did not trace the second beyond its restore. | `TestRestoredBaseAddsAReturnedRequestToItsOwn` |
| history check 92108 | A station that is killed on a full disk lists acked files as pending. | `TestScenarioStationKeepsItsAcksOnADiskThatRefusesOverwrites` |
| history check 93039, 92319 | A base that is killed on a full disk forgets the results of its hook. | `TestUploadThatDeletesItsFileSurvivesAKillOnADiskThatRefusesWrites` |
| found by reading | An increment is still misordered after a clock is set back if its store is a restored one, or if the next version is under 32 KiB and no increment is pending. It then stays in `growing/` for a week. | `TestVersionOfARestoredStoreFollowsItsIncrementAfterTheClockIsSetBack` |

**The waiting versions are the most frequent failure, and new in this release.** They need a restore, and relays or a base that a few versions of one path fill. The base warns, and nothing is lost.

| Option | Why it was not built |
| --- | --- |
| After `confirm`, deliver a version as late if its successor is still pending | If that successor is then expired or lost, the path keeps an older version without a warning. That trades a wait for a wrong answer. |
| The same, but only below another staged version | That frees most of the space, and has the same fault less often. |
| Deliver it as unconfirmed, as 0.4.0 did, and finish it with the code that migrates those | This is the only one that keeps every promise. It brings back the state in which [most restore bugs](restore-by-import.md) were, now beside bundles, markers and the group, and needs more sweeps than remained before the release. |

**The second takeover** protects against a disk image of the restored base, whose lost runs look the same as those of its predecessor. A jump of the gossip generation at each takeover would
separate them. But peers would then drop the lost base's hints sooner, and the restored base inherits its requests from those.

## The final sweep

I replayed all 31 failures at e6aef964, and changed neither the product nor the checker for them.

| Seeds | Cause | Expected failure |
| --- | --- | --- |
| 24 of the 25 of `recover finishes` | The waiting versions above. Each has `small-relay`, a restore or a lost disk of the base, and the warning `version_unconfirmed`. Before the operator accepted the versions, every relay had used over 70% of its quota, and a station had files that could not leave or that the base had no space for. I read those listings, not each history. | as above |
| 6059278, the 25th | The same deadlock at an earlier step. Seven held versions filled both relays to 99%, and the base still awaited the station's export. I infer that this did not fit. `--accept-versions` then gave two paths to versions that the lost base had superseded, and one path kept its older version. | as above |
| 6003106 | Two files were lost, outside P3. Their loss tolerance was 0, and they were `protected` in a bundle on relay-1. The operator expired a third member, so the station gave relay-2 a new bundle and expired the first. Relay-2, the base's disk and the station were then destroyed. Relay-1 still had enough pieces, and dropped them when the expiry reached it. The station had last listed both files as `accepted` without a holder, but the checker keeps the holders of the last `protected` listing. | `TestScenarioRetiredBundleOutlastsTheLossOfItsSuccessor` |
| 6087842, 6091973, 6095952 | As 5025349 below. A station that had lost its store offered a file again under a second ID. The base acked that, and a restore lost the ack. The station lost its store again, so nobody can complete that ID. It is listed as `source-lost`, and its pieces stay although the content is delivered. An expiry frees them (`TestScenarioExpiryFreesAnInquiryWhoseAckIsLost`). | `TestScenarioAckedInquiryIsFreedAfterBothEndsLoseTheirStores` |
| 6058572 | The base's disk filled between a file's rename and the write of the delivery log. The base lists the file as delivered from the rename on, and acks it only after that write. Contacts were `done` meanwhile. | `TestScenarioFullBaseAcksTheFileThatItListsAsDelivered` |
| 6064032 | A restored station reused the gossip generation of its lost run, with a lower epoch, so its peers ignored its hints. It raises its generation when it receives a hint of that run. But a power cut at the base had left only catalogue records, which the acks made obsolete before the relay met the station. Every file was delivered. | `TestRestoredStationSupersedesALostRunWhoseHintsAreObsolete` |

With a loss tolerance of 1, the scenario of 6003106 keeps the first bundle and delivers the file (`TestScenarioRebundledMemberKeepsItsLossTolerance`).
The scenario of the second ID fails in 40 of 40 runs with the seeded runtime, which adds disk latency, and in 0 of 40 without it. I did not find what frees the ID there, so its test needs that runtime.

**Fixes that were not built.** For 6064032 the station could raise its generation on the peer's hello, which names the lost run. The station has not signed that statement, so a stolen relay could raise its generation at will.
For 6058572 an ack before the log's write would risk a second delivery after a crash, and a later listing would call a file pending that is in the tree.

## Errors of the checks

| Seeds | The check expected | But |
| --- | --- | --- |
| history check 105107, 105141, 105143, 105147 | that the base starts | the check's own `recover` held the lock of the stopped base. It now waits for that. |
| 5024797 | the newest version at the path | the base knew that version only by the ack of a duplicate, its station was destroyed, and the operator accepted the versions. The exemption covers only a forgotten delivery. |
| 5025349 | that relays free two acked inquiries | the restore had lost those acks, and the station was destroyed. The check notices a lost ack only of a delivery. |
| 5201145, long 5301608 | that a relay keeps a piece | it held the whole replacement of that delta or inquiry. I did not find why `replaced-delta` did not apply. |
| long 5301181 | that a restored station vouches for a watched file | it was too full to accept that file again. |
| trial 41038 of an upgrade, which another model ran | the newest version at the path | A, B, A had one modification time, and both ends forgot B. That is a limit of P5, now with the exemption `forgotten-version`. The base would have noticed the revert by its change time, but the kernel's clock is behind the emulated one. |
| history check 105203 | at most two deliveries | the station lost its store before and after the base's restore, which is a limit of P5. The exemption counts only the losses between the two acceptances. |

Only the first and 41038 are corrected, because each other correction would widen an exemption for a rare history.

## The failures of 522b87e

I ran 15 of [those seeds](bugs/random-check-failures-522b87e.md) again. The four untraced ones passed, as did 93119, 92315 and 93109, whose mechanisms the import has replaced.
Their records are gone and a seed fixes no timing, so that is no proof. The three that failed had a kill on a full disk.
