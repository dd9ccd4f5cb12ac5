# Review of the checks that were changed since 8a06dfbd

A fault test may be replaced only by one as strict. A model that had written none of these changes read each one against the [promises](../../docs/promises.md).

## Changes that hid a fault

| Change | What it hid | Now |
| --- | --- | --- |
| ce10357f deleted three tests of copied relay marks, and moved the station of `revoked_station_mark_survives_as_copy` to 0.4.0. | A station of 0.3.0 behind a relay of 0.4.0 is not refused. Its later mark `lost` no longer applied at the base, and the original case failed. | The code, the tests and the case are back. |
| The group's simulation flipped no byte in staging while a command could deliver from there. | A member that had crashed between a commit and its rename put a damaged file into its tree. A single base checks the file again. | **Fixed:** a member hashes the staged files of an earlier run, and copies from another member if one differs. `TestMemberDeliversNoFileThatWasDamagedWhileItWasOff` fails without that. The tolerance is gone. |
| 616081c8 deleted the expected failure [A5](A5-added-hook.md), because a relay of 0.2.0 is refused. | The refusal follows the relay's health report, and earlier records are merged. I read that in the code, and did not run such a relay. | The expected failure is back, with a known issue. |

The random histories need not find the second: 300 with `-enable base-group,bit-rot` passed without the tolerance and without the fix.

## Changes that checked less than they could

| Change | Now |
| --- | --- |
| The done-contact rule skipped every bundle of a lost store. | It skips only those whose members are not logged, so none in the simulation. 450 histories with `bundles,station-loss` pass. |
| `TestLightPhotoIsSentAgainAfterTheBaseIsRolledBack` had one photo, where its predecessor had three versions of a path and another file. | It has those four again, and passes. It still announces the rollback by a record instead of a restart. |
| `base_rollback_fails_after_delivered_delta` was deleted with the code for 0.2.0. | It rolls back to 0.4.0, and passes. |

## Changes that stand

| Change | Reason |
| --- | --- |
| `unconfirmed` covers an expired watched file. | The deleted `unconfirmed-watch` covered every watched file, so the rule is stricter. The promise did not name this limit, and now does. |
| `unnamed-id` covers a lost store's bundle without a listed member. | Nothing tells the checker its members. It is broad: any settled, unbundled version of that store excuses it. The simulation logs all members, so only real processes use it. |
| `forgotten-hook` applies after a second restore. | Only if the backup precedes the imported row, which is the limit of P2. Examples check both sides. |
| history_check.py takes a payload that is smaller than its file for a delta. | P3 does not promise a file that its surviving pieces do not determine. It does not ask whether the increments survived, as for other deltas. A `protected` file is still checked. |
| A group: staged pieces are forgotten at each term, `growing/` is judged only at the leader, a member may lack what its own hook or uplink took. | Relays must still keep their pieces, and trees with an uplink were not compared before. `set-aside/` stays unchecked with an uplink, as before. |
| The test of a deposed leader's link is deleted. | Such a link no longer reaches the disk, which `TestUncommittedChangesReachNoDisk` checks. |
| priorities.txt | The bulk file's 8 spare pieces gave way to the backup of a normal file, as the transcript's own comment demands. It is still completed first. |
| The tests for a base or a daemon of 0.2.0, and the versions in `TestStationRecodesOnlyForABaseThatIsKnownToDecode` | The base is upgraded first, and the station no longer parses the version. |
| `TestHintIsKnownOnlyIfMergingItChangesNothing` | Merging a base's known hint changes nothing at another role. A new test requires that a base checks it. |
| `TestVehicleForgetsTheAcks...` is replaced. | It required a behaviour that was the bug. |
| The budget of `TestBoundedCodecGivesUpCodersAndKeepsWorking`, and the fixtures of the placement and diagnosis tests | Their expected results are unchanged. |

## The rule for a requested file

"P3 a requested file arrives again" has not become rarer, but it was always rare.

| Applications in 100 seeds | from seed 1 | from seed 1000 |
| --- | --- | --- |
| 8a06dfbd | 1 | 0, so the run fails |
| 5d1ac0ce | 2 | 0, so the run fails |

Any change of the code could thus fail CI. Random histories with only watches, requests, crashes and link faults now follow until the rule has applied three times. That took 6 and 19 of them.

## The changes since ebd83c81

Another model, which had written none of them, read these.

| Change | What it no longer checked or said | Now |
| --- | --- | --- |
| The simulation excused every hook run that preceded its leader's listener (seed 4219740). | That run's removal never had to reach the other members, however long the term lasted. | It is excused only if the term ends within 45 s, like any other. At a0296a0a the seed fails with the old rule and passes with this one. |
| It infers no ack of a bundle after a failover and a lost station (4013799). | Relays keep that bundle until the operator expires it. No page said so. | A known issue, without a test. |
| It counts a holder with an earlier flipped byte as damaged (4127448). | The rule for whole files did the same, but P3 did not name the limit. | P3 does. |
| `TestIsNewerOrdersIncrementsAndVersions` moved its raised version to a restored store. | The base raises any number that is not above the path's latest, so also that of a disk image whose clock is behind. Its later increments then count as older. I read that in the code, and did not run such a station. | The old row is an expected failure, with a known issue. |
| `TestAbsentMemberPinsATenthOfTheDiskAtMost` was replaced. | The member no longer returned after the release of its content, and its files were not compared after a power loss. | Both checks are back, and pass. |
| The known issues were rewritten. | [A5](A5-added-hook.md) was dropped again for the reason that is refuted above, and so were one case of F9 and the untraced failures. The remedy `--accept-versions` lacked its risk (5044889). | They are back. |

| Change that stands | Reason |
| --- | --- |
| A link keeps its delivery, and a removal during a copy counts for both. | It needs the same path, bytes and time. |
| A request is unknown after its leader's term, and leaderless time does not count for a hook. | No client can know the former, and `ensureLeader` bounds the latter. |
| More rounds while a station shows `store_behind` | They are bounded, and the final rules are unchanged. |
| The case of a torn directory has no empty file. | `e2fsck` leaves no trace of it, so it looks like a file that an uplink took. P2 names that limit. |
| A vehicle's contact may grow with the fleet, and no cut piece subscribes to an ack. | [The design changed](../relays-behind-relays.md), and the new test requires every ack. No test bounds that growth now. |
| The barrier tests mark their disk as quick. | Only such a disk has barriers. |
| The merged harnesses, the lock of history_check.py, the mutants' detectors, the endurance test of 0.4.0, and `TestRunReturnsWhileTheFileSystemHangs` | Their verdicts are the same or stricter. |

### Untraced failures

The four of [522b87e](random-check-failures-522b87e.md) passed once more, which proves nothing because a seed fixes no timing. [The check of 0.5.0](../promise-check-of-0.5.0.md#errors-of-the-checks)
lists 5201145 and 5301608 as errors of the checker, but did not find why a relay's dropped piece had no exemption. It traced 5301938 only to its restore.

These failed at f3528706, where they replay. They have no test.

| Seed | Symptom | What the trace suggests |
| --- | --- | --- |
| 4715787, `-enable base-group` | The hook last ran for an older version of two paths. | A former leader still ran hooks 12 s after its successor's election, which the promises list as a limit. Not confirmed. |
| 4713393, `-enable base-group` | One member's `index.log` has the same size as the others', but other bytes. | Not read. The history has bit rot and full disks. |
| 6203722 | A requested file did not arrive again. | Not read. The history has a restore and a lost station. |
| 6218868 | The remote has an older version as the current one. | The path went through A, B, A, C, A, and the last two arrived 60 ms apart, with concurrent and failing hooks. |
