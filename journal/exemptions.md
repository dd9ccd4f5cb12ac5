# Which exemptions the promise check may have

This supersedes the sections "Exemptions" and "Mutants" of [the deterministic simulation](deterministic-simulation.md).

## Problem

The check should excuse only the limits that release 0.2.0 documented. Its conditions had grown one failing seed at a time, and a run counted them
only by rule. "The hook's exemption: 8,238 times" stood for five conditions, and others were an early `continue` that nothing counted.

| Option | Outcome |
| --- | --- |
| Delete every added condition, and see what fails | One rebuild for each condition, and no way to say which of two overlapping ones a history needs. |
| Ask the product why a rule does not hold | Not built. The rules would then trust what they check. |
| **Name each exemption, print it for each seed, and let `-deny` withdraw it** | Chosen. A denied exemption also keeps the contacts going, which separates "never" from "not yet". |

## The audit

The count is that of histories among seeds 3,000,000 to 3,002,399 that needed the exemption, at commit 6491e65 with the narrower conditions.

| Exemption | Count | Status | Narrowed to |
| --- | --- | --- | --- |
| `flipped-byte` | 69 | Limit of P4 | |
| `damaged-holder` | 11 | Limit of P3 | |
| `unordered-stores` | 2 | Limit of P5 | |
| `forgotten-hook` | 73 | Limit of P2: no hook for a delivery that the backup lacks | The base warns `history_incomplete`, or has no ack. An abandoned file that the backup has is not excused. |
| `forgotten-repeat` | 10 | The same limit | One repeat for each restore, instead of any number |
| `forgotten-id`, `forgotten-occupant` | 1, 1 | The same limit, where the forgotten delivery has the path | |
| `forgotten-archival` | 9 | **Deleted.** The simulated operator now runs `recover`, after which the source must go. | |
| `unnamed-id`, `outdated-inquiry` | 18 | No promise: no listing has shown the ID as accepted, or its content was only inquired about | |
| `unacked-version` | 1 | No promise: `growing/` showed bytes that had no ack | The backup lacks them. |
| `lost-push`, `lost-request` | 116, 4 | No promise covers them, and the released check had both. The only copy was in the lost store. | The backup lacks it, and [no intact relay has taken it](bugs/T5-lost-push-and-request.md). |
| `damaged-push` | 28 | One flipped byte lost a push. **Fixed** by a mirror. | Both copies are struck. |
| `unknown-request` | 7 | An emptied station ignored a request for an ID of its earlier store. **Fixed**, unless a restored base has forgotten the new ID. `request list` then reports the failure. | The base is restored after that loss. |
| `ambiguous-revert` | 2 | Added, and [necessary](#pairs-of-histories-that-no-node-can-tell-apart) | One repeat for each loss of the station's store |
| `forgotten-version` | not defined then | Added for [trial 41038](upgrade-check-of-0-5-0.md#upgrades-under-load). Limit of P5: the base takes a reverted watched file for a duplicate. | The revert precedes the loss of the station's store, and the base has a delivery of it but no row of the version in between. The simulation denies it. |
| `unconfirmed`, `expired-successor` | 44, 7 | Added, and necessary | |
| `unconfirmed-hook` | 0 | **Deleted.** A restored station now confirms a file whose hook waits. | |
| `lost-basis` | not simulated then | Added. The released limit lost such a file too, but never called it `protected`. The bytes were only on the two lost disks. | The earlier content existed at the loss. |
| `replaced-delta` | 19 | Added by design: an unusable delta gives way, by the station's signed expiry | A station with room does not list the delta as unreplaced afterwards. |
| `replacement-quota` | 0 | Added by design. Keeping that room within the quota would count bytes twice. | |
| `erased-version` | 0 | **Deleted.** Such a file now stays unconfirmed. | |
| `lost-file-row` | 0 | **Deleted.** The base now tells the station of such a file. | |

Among the first 16,583 histories of the long run at 75889d3, these needed an added exemption: `unconfirmed` 1,119, `replaced-delta` 356, `expired-successor` 61,
`lost-basis` 57, `replacement-quota` 48, `ambiguous-revert` 32, `damaged-push` 2 and `unknown-request` none. Those histories also have edits and lost base disks,
so the rates are not comparable with the table's.

The hook's 8,238 cases were not a wide condition. Two real trials still had 1,040 under the narrower one, and 39 under `forgotten-id` and `forgotten-occupant`.
The harness lets every relay deliver between the backup and the restore, and a file counts once for its own hook and once for its path.

A later review by a model found six conditions that were wider than the histories which had prompted them. An inquiry's pieces may now go only if it is
unaccepted and outdated, or can have been replaced, and a revert supersedes bytes in `growing/` only after a later delivery or ack. A forgotten delivery excuses
another version's hook only if it took the path, a lost `version_unconfirmed` warning covers only files in `versions/` until their redelivery, and a
file's own increment counts as lost only if the file or an observed prefix preceded the loss of the disk.

## Conditions that have no name

| Condition | Verdict |
| --- | --- |
| A file is lost with its station, and fewer than k usable pieces remain; `source-lost` after damage beyond parity | Limits of P3 and P4 |
| A repeat after `confirm`; a finished version repeats an unfinished one; one inode has two names | Limits of P2 and P5 |
| The base evicts the pieces of a complete file that waits | P4 said "incomplete". Keeping them deadlocks a small base, and relays still have them. |
| The base exchanges parity for data pieces | It keeps k pieces, and `protected` never counted them. |
| The simulation damages an index only after a clean stop, and a staged file only at a stopped base | Limits of P4 and P2. The real processes also damage an index after a kill. |
| The audit of `protected` skipped replacements | Removed. `files --state partial` lists their pieces, which the harness had not used. |
| A relay that never listed its files again passed | Removed |
| Every source under `remove_when = "archived"` was excused by any restore, or by any hook of its path that found no file | Narrowed to the file's own hook |
| The base always had a roster, which hid a stall | Half of the trials now have none. |
| The simulated disk could not punch holes, so no trial decoded in place | Half of the disks now zero a hole. They still free no space. |
| P3's wait of two nearly full relays no longer says "after a third was lost" | Wider than the released limit, and not proved necessary: a round trip before each large file would prevent it. 1 of 18,000 tiny fleets reaches it, and the simulation's relays are too large to. |

## Pairs of histories that no node can tell apart

Each pair starts with a backup of the base. In the second history, the station also accepts a version B. One relay delivers it and is then lost, and the uplink takes B
away. Both end with the restore of the base, so that no surviving node has a trace of B's delivery.

| Exemption | Both histories continue | Without B | With B |
| --- | --- | --- | --- |
| `ambiguous-revert` | A was delivered before the backup. The station loses its store, and accepts A again. | P2 forbids writing A. | P5 requires it. |
| `unconfirmed` | A is older than B, and still on a relay. The station loses its store and the source, and A arrives. | P5 gives A the path. | P5 forbids that. |
| `expired-successor` | The same, but the station survives and expires B. In the first history, B's relay is lost before it reaches the base. | P5 gives A the path. | P5 forbids that. |

Any program breaks a promise in one history of each pair. Courier takes the side that overwrites no newer data, and the last two exemptions require its warning.

## Mutants

Two mutants had survived 500 seeds each.

- **`protected` ignores the increments.** A station sends older payloads first, so no random history had a version on more relays than its increment. A relay
  of 6 KiB can take only the version. That one script also separates the two for `expedite`, for a late increment and for a lost one.
- **A late increment wakes nothing.** I expected the same cause, and the mutant also survived that script. Each ack makes the base retry every held file, so the removed
  line only saves time. The mutant now keeps the file held.

The mutant that keeps reporting freed parity survived its script twice: first because the disk had no holes, and then because they freed no space.

Three known faults have a unit test as their detector, because the simulation cannot show them: a torn snapshot needs a write between two reads, a reused inode needs
ext4, and the rules must allow a finished version after an unfinished one. None is a loss or a stall. Two have no mutant, because their mechanism was deleted: plain
basis copies that counted twice, and the base's quarter of the quota for them.
