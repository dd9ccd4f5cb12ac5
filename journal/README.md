# Journal

Each entry records one design decision: the problem, the options with their measurements, and the attempts that failed.
An entry describes the code of its time, so its names, paths and figures may have changed since. [The manual](../docs/design.md)
describes the present. The last column of each table names the entries that supersede all or part of an entry.

## Routing

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [arrival-curves](arrival-curves.md) | Ranking transfers by arrival curves | |
| [silent-vehicles](silent-vehicles.md) | Forecasting a vehicle from which no report has come | |
| [cross-file-parity](cross-file-parity.md) | Why there is no parity across files | |
| [replay-forecast](replay-forecast.md) | Forecasting contacts by replaying the fleet's history | [silent-vehicles](silent-vehicles.md), for silent vehicles |
| [live-paths](live-paths.md) | Dividing files among the paths that are open to the base | |
| [duplicate-indexes](duplicate-indexes.md) | Keeping the incomplete holdings of a file disjoint | |
| [short-acks](short-acks.md) | Acks in one satellite message | |
| [path-booking](path-booking.md) | Booking whole paths, and ranking by prices | [arrival-curves](arrival-curves.md) |
| [utility-ranking](utility-ranking.md) | Ranking by rollouts of the base's contacts | [path-booking](path-booking.md) |
| [ranking-under-load](ranking-under-load.md) | Favoring first copies in that ranking | [path-booking](path-booking.md) |
| [handoffs-and-convoys](handoffs-and-convoys.md) | Which holders compete in that ranking | [path-booking](path-booking.md) |
| [backlog-order](backlog-order.md) | The order in which that ranking drains a backlog | [path-booking](path-booking.md) |
| [link-and-disk-price](link-and-disk-price.md) | Prices of link bytes and relay disks | [arrival-curves](arrival-curves.md) |
| [utility-forecast](utility-forecast.md) | Forecasting relays as competing hazards | [replay-forecast](replay-forecast.md) |
| [daily-patterns](daily-patterns.md) | Time of day and weather in that forecast | [replay-forecast](replay-forecast.md) |
| [common-cause-loss](common-cause-loss.md) | The loss of several relays in that forecast | [replay-forecast](replay-forecast.md) |

## Admission and full disks

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [admission](admission.md) | Admitting a piece only if its whole file fits | [claims-and-splits](claims-and-splits.md), for the relay's rule |
| [planner-livelock](planner-livelock.md) | How a clock step froze a station | |
| [claims-and-splits](claims-and-splits.md) | Leaving room for the oldest file, and splitting large files | |
| [stranded-pieces](stranded-pieces.md) | Routing around pieces that no ack will free | [deadlock-recovery](deadlock-recovery.md), for blocked files |
| [deadlock-recovery](deadlock-recovery.md) | Splitting a deadlocked file among the free space | |
| [base-eviction](base-eviction.md) | Evicting incomplete files from a full base | |

## Contacts, gossip and keys

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [offer-and-request](offer-and-request.md) | One exchange for pull, admission and resume | |
| [contact-event-loop](contact-event-loop.md) | One owner of a contact's state; slow links; preemption | |
| [commit-size](commit-size.md) | The smallest group commit | |
| [one-connection-per-peer](one-connection-per-peer.md) | Noticing a dead connection, and dialing again | |
| [congestion-control](congestion-control.md) | Filling a lossy link | |
| [payload-beside-tls](payload-beside-tls.md) | Sending encrypted blocks outside TLS | |
| [facts-and-hints](facts-and-hints.md) | Gossip without trusted clocks or tombstones | |
| [revocation-and-clones](revocation-and-clones.md) | Replaced, revoked and cloned keys | |

## The station

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [station-acceptance](station-acceptance.md) | Accepting files and producing pieces | |
| [station-salvage-and-fairness](station-salvage-and-fairness.md) | Damaged spool files, and sharing the quota | |
| [watched-directories](watched-directories.md) | When a watched file is complete | [detecting-writers](detecting-writers.md), for leases |
| [detecting-writers](detecting-writers.md) | Detecting a writer without disturbing it | |
| [consistent-snapshots](consistent-snapshots.md) | Copying a file that keeps changing | |

## Compression and deltas

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [compression](compression.md) | Compressing instrument data | [jpeg-recoding](jpeg-recoding.md), for JPEG files |
| [jpeg-recoding](jpeg-recoding.md) | Recoding JPEG files | |
| [deltas-as-an-optimization](deltas-as-an-optimization.md) | When the station sends a delta, and how it replaces an unusable one | in part: [basis-budget](basis-budget.md) |
| [acked-bytes](acked-bytes.md) | The base keeps the bytes that it has acked | in part: [basis-budget](basis-budget.md) |
| [basis-budget](basis-budget.md) | When a delta may be called protected | |
| [growing-files](growing-files.md) | The deltas of release 0.2.0 | [deltas-as-an-optimization](deltas-as-an-optimization.md), [acked-bytes](acked-bytes.md), [consistent-snapshots](consistent-snapshots.md) |

## Relays

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [relay-packs](relay-packs.md) | Storing pieces in packs | |
| [metadata-store](metadata-store.md) | The index: a record log, Pebble or bbolt | |
| [relay-field-faults](relay-field-faults.md) | Recovering from damage without a visit | |
| [disk-as-relay](disk-as-relay.md) | A bare disk as a relay | |

## The base

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [base-assembly](base-assembly.md) | Staging and assembling pieces | |
| [base-read-back](base-read-back.md) | Reading each file back before its ack | |
| [base-delivery](base-delivery.md) | Delivering exactly once across crashes | |
| [delivery-decision](delivery-decision.md) | One function that chooses each file's destination | [resend-requests](resend-requests.md), for resends; [evidence-for-the-path](evidence-for-the-path.md), for the gap |
| [evidence-for-the-path](evidence-for-the-path.md) | What a restored base must know before a file takes its path | |
| [file-history](file-history.md) | Storing years of history | |
| [delivery-hook](delivery-hook.md) | What the delivery hook is told | |
| [rclone-hook](rclone-hook.md) | An uplink hook that overwrites nothing | |
| [growing-uploads](growing-uploads.md) | Uploading files that still grow | [thirty-day-run](thirty-day-run.md), for outdated copies |
| [second-copy](second-copy.md) | Keeping a file at the station until it is archived | |
| [second-copy-simulation](second-copy-simulation.md) | What a simulated loss of the base's disk found | |

## Restored nodes

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [one-recovery-command](one-recovery-command.md) | One command for every recovery | [thirty-day-run](thirty-day-run.md), for lost uploads |
| [thirty-day-run](thirty-day-run.md) | Operating a fleet for 30 days | |
| [resend-requests](resend-requests.md) | Telling an operator's resend from any other | |
| [restored-nodes](restored-nodes.md) | Noticing a restore, and catching up | [delivery-decision](delivery-decision.md), for files already at a path |
| [version-order](version-order.md) | Ordering versions without a clock | |

## Pushes

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [push](push.md) | Sending files and settings to nodes | [push-trials](push-trials.md), for the upgrade hook; [push-after-restore](push-after-restore.md), for the order |
| [push-trials](push-trials.md) | Trying and rolling back settings and binaries | |
| [push-after-restore](push-after-restore.md) | Ordering pushes across a restore | |
| [desired-state](desired-state.md) | Reading nodes back, staged upgrades and replacement relays | [signed-enrollment](signed-enrollment.md), for the copies; [upgrade-by-platform](upgrade-by-platform.md), for the single trial |
| [signed-enrollment](signed-enrollment.md) | Signing the pushes of a replacement | |
| [upgrade-by-platform](upgrade-by-platform.md) | Staging an upgrade in a fleet with several platforms | |

## Commands and monitoring

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [local-api](local-api.md) | The local API and `send` | |
| [catalogue](catalogue.md) | Listing files at the base before their data arrives | |
| [monitoring](monitoring.md) | Monitoring a fleet from its base | |
| [reasons-and-stalls](reasons-and-stalls.md) | Saying why a file waits | |
| [arrival-estimates](arrival-estimates.md) | Estimating when a file arrives | |
| [day-states](day-states.md) | Saying whether a day is complete | |
| [search](search.md) | Finding a file by what a person types | |
| [roster](roster.md) | Listing a relay that has never called | |
| [contact-log](contact-log.md) | The contact log, bottlenecks and what-ifs | |

## Speed and scale

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [release-measurements](release-measurements.md) | The figures of earlier releases | |
| [baseline](baseline.md) | The commit against which release 0.1.0 was timed | |
| [pipeline-speed](pipeline-speed.md) | Wall time of the pipeline | |
| [pipeline-cpu](pipeline-cpu.md) | CPU time of the pipeline | |
| [contiguous-pieces](contiguous-pieces.md) | Data pieces as ranges of the file | |
| [payload-writes](payload-writes.md) | Page cache or direct I/O | |
| [daemon-memory](daemon-memory.md) | Memory, and the first contact with a full backlog | |
| [tenfold-fleet](tenfold-fleet.md) | Ten stations, 600 relays and one base | |
| [week-long-emulations](week-long-emulations.md) | A week of `govan`, a circuit and the tenfold fleet on real processes | |
| [more-machines](more-machines.md) | Why no test needs a second machine | |

## The simulator and the emulator

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [simulator](simulator.md) | Simulating with the daemon's own scheduler | |
| [emulator-time](emulator-time.md) | Scenario time in the emulator | |
| [scenario-import](scenario-import.md) | Generating and importing scenarios | |
| [baselines](baselines.md) | Making the baseline routers strong | |
| [scorecard](scorecard.md) | Judging a scheduler on fleets that it has not seen | |

## Fault tests and reviews

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [promise-check](promise-check.md) | Checking the promises on real processes | [wider-promise-check](wider-promise-check.md), for the workload and the rules |
| [wider-promise-check](wider-promise-check.md) | What the first check missed | [deterministic-simulation](deterministic-simulation.md), for the exemptions |
| [deterministic-simulation](deterministic-simulation.md) | A whole fleet in one test that replays from its seed | [exemptions](exemptions.md), for the exemptions and the mutants |
| [exemptions](exemptions.md) | Which exemptions the promise check may have, and why two mutants survived | |
| [rare-failures](rare-failures.md) | From 57 to 10 failures in 100,000 histories, and the causes that remain | |
| [storage-faults](storage-faults.md) | Power loss, ENOSPC and EIO in the relay's store | |
| [station-faults](station-faults.md) | The same faults in the station's store | |
| [misbehaving-relays](misbehaving-relays.md) | A misbehaving relay, a full fleet and bad disks | |
| [first-deployment](first-deployment.md) | A deployment from the documentation alone | |
| [structure-review](structure-review.md) | A review of the package structure | |
| [library-assumptions](library-assumptions.md) | Checking assumptions about libraries and system calls | |

## Bugs

Each entry records who found a bug, its cause, its fix and its test. The reports are those of independent testers, which are models.

| Entry | Subject |
| --- | --- |
| [A1-missing-statement-frees-copies](bugs/A1-missing-statement-frees-copies.md) | A1: A station frees its second copies when it lacks the base's statement (A1, A5, A7) |
| [A2-revoked-base-deliveries-forgotten](bugs/A2-revoked-base-deliveries-forgotten.md) | A2: A new base never hears of the deliveries of a revoked one (A2) |
| [A3-A4-fixes-wait-too-long](bugs/A3-A4-fixes-wait-too-long.md) | A3: The fixes of A3 and A4 wait too long |
| [A3-new-file-drops-requested-copies](bugs/A3-new-file-drops-requested-copies.md) | A3: a file of 1 kB drops the last copies of requested versions |
| [A3-resend-drops-copies](bugs/A3-resend-drops-copies.md) | A3: Resends drop the copies that the base asks for (A3) |
| [A3-reserve-drops-requested-copies](bugs/A3-reserve-drops-requested-copies.md) | A3: the disk's reserve still cost requested copies |
| [A4-reservation-drops-copies](bugs/A4-reservation-drops-copies.md) | A4: Reservations of uncompressed sizes drop copies and refuse files (A4, E12) |
| [A5-added-hook](bugs/A5-added-hook.md) | A5: a station did not hear that the base had got a hook |
| [A6-inquiry-leaves-no-copy](bugs/A6-inquiry-leaves-no-copy.md) | A6: an answered inquiry left no second copy |
| [B1-rclone-retry](bugs/B1-rclone-retry.md) | B1: An outage made the rclone hook destroy the previous version |
| [B10-long-destination](bugs/B10-long-destination.md) | B10: A destination over PATH_MAX was delivered and then missing |
| [B11-hook-for-unrecorded-delivery](bugs/B11-hook-for-unrecorded-delivery.md) | B11: A restored base runs no hook for a delivery that it knows only by its ack |
| [B2-orphaned-hook](bugs/B2-orphaned-hook.md) | B2: A hook outlived a killed base |
| [B3-damaged-file-archived](bugs/B3-damaged-file-archived.md) | B3: A damaged or replaced file was archived |
| [B4-forgotten-uploads](bugs/B4-forgotten-uploads.md) | B4: A kill made uploaded files lost |
| [B5-rclone-names](bugs/B5-rclone-names.md) | B5: The rclone hook failed for some names, or uploaded another file |
| [B6-returned-file](bugs/B6-returned-file.md) | B6: A file that was briefly missing was never archived |
| [B7-hook-retries](bugs/B7-hook-retries.md) | B7: Failing hooks blocked other files, and a retry waited for the backlog |
| [B8-truncated-uploads](bugs/B8-truncated-uploads.md) | B8: Timeouts left truncated files under real names |
| [B9-bucket-conflicts](bugs/B9-bucket-conflicts.md) | B9: On S3, a displaced file or directory stayed current |
| [C1-growing-database-stalls](bugs/C1-growing-database-stalls.md) | C1: The fix of C1 sent a growing database whole, and ever more rarely |
| [C1-rewritten-growing-file](bugs/C1-rewritten-growing-file.md) | C1: A rewritten growing file overwrote the only copy of its acked bytes |
| [C10-C13-H9-limits-of-watching](bugs/C10-C13-H9-limits-of-watching.md) | C10: Three faults of watching a file from outside |
| [C10-sqlite-commit](bugs/C10-sqlite-commit.md) | C10: A snapshot fell inside an SQLite commit |
| [C11-index-damage-after-crash](bugs/C11-index-damage-after-crash.md) | C11: index damage after a power loss dropped confirmed pieces |
| [C12-lost-version-grown-source](bugs/C12-lost-version-grown-source.md) | C12: A lost version was not restored from a source that had grown |
| [C14-damage-before-rename](bugs/C14-damage-before-rename.md) | C14: A file that changed between its hash and its rename was delivered |
| [C2-lost-spool-marker](bugs/C2-lost-spool-marker.md) | C2: A spool file that had lost its marker was repaired into wrong bytes |
| [C2-spool-bursts](bugs/C2-spool-bursts.md) | C2: A short burst of spool damage lost a file |
| [C2-spool-repairs](bugs/C2-spool-repairs.md) | C2: Spool repairs wrote wrong bytes, or gave up too early |
| [C3-disk-outage](bugs/C3-disk-outage.md) | C3: a disk outage made a relay delete intact pieces |
| [C4-revert-in-conflict](bugs/C4-revert-in-conflict.md) | C4: A revert that met a conflict was not stored |
| [C5-edited-version-deleted](bugs/C5-edited-version-deleted.md) | C5: The base deleted edited versions |
| [C6-parent-through-link](bugs/C6-parent-through-link.md) | C6: `send ../FILE` accepted another file |
| [C7-correction-reverted](bugs/C7-correction-reverted.md) | C7: A kill, a `chmod` or a lost watch state reverted a sent correction |
| [C7-returned-file-deleted](bugs/C7-returned-file-deleted.md) | C7: The fix of C7 deleted a returned file unsent |
| [C7-watcher-reverts-send](bugs/C7-watcher-reverts-send.md) | C7: A watcher reverted a sent correction |
| [C8-copy-of-node-directory](bugs/C8-copy-of-node-directory.md) | C8: A watch delivered the key from a copy of the node directory |
| [C8-watch-beside-linked-store](bugs/C8-watch-beside-linked-store.md) | C8: The fix of C8 stopped a watch beside a linked store |
| [C8-watch-of-node-directory](bugs/C8-watch-of-node-directory.md) | C8: A watch delivered and deleted the private key |
| [C9-tmpfs-mappings](bugs/C9-tmpfs-mappings.md) | C9: Mapped writes on tmpfs were mixed or never sent |
| [D1-recover-expires-protected-files](bugs/D1-recover-expires-protected-files.md) | D1: `recover` expired protected files |
| [D10-mark-order](bugs/D10-mark-order.md) | D10: an older mark overrode a newer one |
| [D11-repeated-repair-indexes](bugs/D11-repeated-repair-indexes.md) | D11: a restarted station repaired with the indexes of a lost relay |
| [D12-rewritten-file-exposure](bugs/D12-rewritten-file-exposure.md) | D12: A rewritten file was exposed only by its growth |
| [D2-replaced-relay](bugs/D2-replaced-relay.md) | D2: the pieces of a replaced relay counted again |
| [D3-smaller-relays](bugs/D3-smaller-relays.md) | D3: without its station, a file never crossed smaller relays |
| [D4-expired-predecessor](bugs/D4-expired-predecessor.md) | D4: The predecessor of a protected delta was expired |
| [D5-wipe-during-rebuild](bugs/D5-wipe-during-rebuild.md) | D5: a retired relay was "safe to wipe" during an index rebuild |
| [D6-inquiry-listed-as-accepted](bugs/D6-inquiry-listed-as-accepted.md) | D6: the base listed an unstored file as `accepted` |
| [D7-delta-needs-base-disk](bugs/D7-delta-needs-base-disk.md) | D7: A protected delta is lost with the station and the base's disk |
| [D8-deltas-given-up](bugs/D8-deltas-given-up.md) | D8: A delta was given up by a clock, or for no gain |
| [D8-increment-blocks-recover](bugs/D8-increment-blocks-recover.md) | D8: An unusable increment kept `recover` from finishing |
| [D9-false-holders](bugs/D9-false-holders.md) | D9: relays that cannot deliver counted for `protected` |
| [E1-replacement-never-fits](bugs/E1-replacement-never-fits.md) | E1: A full station never stores the replacement of a compressible file (E1) |
| [E10-basis-budget-restart](bugs/E10-basis-budget-restart.md) | E10: Basis files blocked a full base for as long as it kept restarting |
| [E10-late-timeouts](bugs/E10-late-timeouts.md) | E10: the scheduler's timeouts ended late after a clock that was ahead |
| [E11-far-future-time](bugs/E11-far-future-time.md) | E11: A time after the year 9999 broke `send` and `files` |
| [E13-restart-cancels-compaction](bugs/E13-restart-cancels-compaction.md) | E13: A restart cancels spool compaction, and a replacement exceeds the quota (E13) |
| [E2-usb-bad-sector](bugs/E2-usb-bad-sector.md) | E2: one bad sector on a USB disk blocked a file on every trip |
| [E3-frozen-profile](bugs/E3-frozen-profile.md) | E3: an open contact froze the profile |
| [E4-wrong-clock-blocks-split](bugs/E4-wrong-clock-blocks-split.md) | E4: a wrong station clock stopped files that must be split |
| [E5-hung-share](bugs/E5-hung-share.md) | E5: A hung share stopped other files |
| [E6-full-btrfs](bugs/E6-full-btrfs.md) | E6: a relay on a full Btrfs disk could not start, and forgot acks |
| [E7-closed-log-pipe](bugs/E7-closed-log-pipe.md) | E7: a node died with the reader of its log |
| [E8-F10-L5-open-fleet-limits](bugs/E8-F10-L5-open-fleet-limits.md) | E8, F10 and L5: full relays, stolen relays and inexact reasons (open) |
| [E8-full-relays-deadlock](bugs/E8-full-relays-deadlock.md) | E8: nearly full relays waited for each other |
| [E8-lost-relay-prevents-replacement](bugs/E8-lost-relay-prevents-replacement.md) | E8: a relay that was lost on its first trip prevented a replacement |
| [E8-replacement-drops-second-copies](bugs/E8-replacement-drops-second-copies.md) | E8: the replacement of a blocking payload dropped second copies |
| [E8-replacements-stop-at-a-large-file](bugs/E8-replacements-stop-at-a-large-file.md) | E8: replacements stopped at the first file without room |
| [E9-bad-sector-in-history](bugs/E9-bad-sector-in-history.md) | E9: A bad sector in a history was said to prevent a start |
| [F1-F6-manifests-of-earlier-keys](bugs/F1-F6-manifests-of-earlier-keys.md) | F1: Pending files with the signature of an earlier key never arrive (F1, F6) |
| [F2-revoke-after-fleet-backup](bugs/F2-revoke-after-fleet-backup.md) | F2: `revoke` missed a key that is newer than the fleet directory |
| [F3-staged-beyond-cut-off](bugs/F3-staged-beyond-cut-off.md) | F3: a staged file beyond the cut-off was delivered |
| [F4-revoked-increments](bugs/F4-revoked-increments.md) | F4: a valid version waited for revoked increments |
| [F5-revoked-expiry](bugs/F5-revoked-expiry.md) | F5: a revoked station's expiry still blocked delivery |
| [F7-recover-with-revoked-key](bugs/F7-recover-with-revoked-key.md) | F7: `recover` printed `done` with a revoked key |
| [F8-push-locks-out-relay](bugs/F8-push-locks-out-relay.md) | F8: a push locked out a relay whose spare was enrolled |
| [F9-partial-enrollment](bugs/F9-partial-enrollment.md) | F9: `init node --count` enrolled only some nodes on a full disk |
| [G1-done-after-large-file](bugs/G1-done-after-large-file.md) | G1: a contact was done after each file above 1 GiB |
| [G2-done-after-preemption](bugs/G2-done-after-preemption.md) | G2: a contact was done before a preempted transfer resumed |
| [G3-done-before-old-files](bugs/G3-done-before-old-files.md) | G3: A contact was `done` before refused old files were accepted |
| [G3-done-before-station-acts](bugs/G3-done-before-station-acts.md) | G3: a contact was done before the station had acted on it |
| [G4-done-with-work-left](bugs/G4-done-with-work-left.md) | G4: a contact was done at a blocked base, during a rebuild, or with a failed disk |
| [H1-displaced-file-returns](bugs/H1-displaced-file-returns.md) | H1: A file that returned after a directory had its path was never sent again |
| [H10-failed-rename](bugs/H10-failed-rename.md) | H10: A rename that took effect and failed repeated a file (one of three parts) |
| [H11-foreign-files-after-restore](bugs/H11-foreign-files-after-restore.md) | H11: A base that was ever restored moved users' files out of the tree |
| [H12-unfinished-files](bugs/H12-unfinished-files.md) | H12: An open log was finished, and a reverted file stayed growing |
| [H2-old-resend-leaves-path-empty](bugs/H2-old-resend-leaves-path-empty.md) | H2: A resend stayed in `versions/` beside an empty path |
| [H3-again-then-urgent](bugs/H3-again-then-urgent.md) | H3: `send --again` followed by a higher priority left the path empty |
| [H4-competitors-from-history](bugs/H4-competitors-from-history.md) | H4: An older version became current after a conflict, or over a moved directory |
| [H5-salvage-repeats-delivery](bugs/H5-salvage-repeats-delivery.md) | H5: `recover --salvage` repeated a delivery |
| [H6-I8-fulfilled-requests-stay-open](bugs/H6-I8-fulfilled-requests-stay-open.md) | H6: Fulfilled requests stay open (H6, I8) |
| [H7-repeat-under-second-id](bugs/H7-repeat-under-second-id.md) | H7: A restored base repeats a file under a second ID (partly fixed) |
| [H8-revert-taken-for-duplicate](bugs/H8-revert-taken-for-duplicate.md) | H8: A restored base dropped a revert, and the uplink kept the wrong version |
| [I1-resend-omits-older-expiries](bugs/I1-resend-omits-older-expiries.md) | I1: `request resend` fetches only the last 1,000 expired files (I1) |
| [I2-backup-without-history](bugs/I2-backup-without-history.md) | I2: `backup` exited 0 without a history |
| [I3-recover-done-too-early](bugs/I3-recover-done-too-early.md) | I3 and T3: `recover` printed `done` too early |
| [I4-I8-answered-requests](bugs/I4-I8-answered-requests.md) | I4, I8: the base did not learn that a resend had answered an ID |
| [I5-missing-versions](bugs/I5-missing-versions.md) | I5: `verify` and `recover` ignored lost older versions |
| [I6-verify-false-changes](bugs/I6-verify-false-changes.md) | I6: `verify` called intact or moved files changed |
| [I7-requests-erased](bugs/I7-requests-erased.md) | I7: A short ack or a restore of the base erases requests (I7) |
| [I9-request-for-forgotten-id](bugs/I9-request-for-forgotten-id.md) | I9: a request for a forgotten ID was not answered |
| [J1-days-complete-without-evidence](bugs/J1-days-complete-without-evidence.md) | J1, J2, J3 and J5: days were complete although files were missing |
| [J2-forgotten-refusals](bugs/J2-forgotten-refusals.md) | J2, J3: days were complete after a removed watch, a kill, or without a coverage |
| [J3-coverage-gaps](bugs/J3-coverage-gaps.md) | J3: Days that the coverage still called complete |
| [J4-unfinished-or-lost-file](bugs/J4-unfinished-or-lost-file.md) | J4: a day was complete with an unfinished file, or one that was lost before its upload |
| [J6-renamed-unfinished-file](bugs/J6-renamed-unfinished-file.md) | J6: a renamed unfinished file kept its day incomplete |
| [K1-push-overtakes-hook](bugs/K1-push-overtakes-hook.md) | K1, K2: later pushes did not wait for a hook |
| [K2-pushes-out-of-order](bugs/K2-pushes-out-of-order.md) | K2: a push overtook a held one, and delayed settings were refused |
| [K3-old-fleet-push-state](bugs/K3-old-fleet-push-state.md) | K3, K1: an old fleet's pushes blocked new ones |
| [K3-rejected-name](bugs/K3-rejected-name.md) | K3: one name that exFAT rejects blocked all later pushes |
| [K4-base-rollback-journal](bugs/K4-base-rollback-journal.md) | K4: A base that had staged a delta could not be rolled back to 0.2.0 |
| [K5-trial-rollbacks](bugs/K5-trial-rollbacks.md) | K5: a power cut rolled a good binary back, and a converted store prevents a rollback (partly open) |
| [K6-private-modes](bugs/K6-private-modes.md) | K6: pushes made private files readable |
| [K7-restored-station-loses-watch](bugs/K7-restored-station-loses-watch.md) | K7: a restored station seemed to lose a pushed watch |
| [L1-unreported-watch-faults](bugs/L1-unreported-watch-faults.md) | L1: An unmounted directory and an overwritten frame raised no warning |
| [L10-empty-day](bugs/L10-empty-day.md) | L10: a day was called empty although its last file was delivered |
| [L2-removal-timing](bugs/L2-removal-timing.md) | L2: Sources were removed too early, or never |
| [L3-config-check-numbers](bugs/L3-config-check-numbers.md) | L3: `config check` did not locate unquoted numbers |
| [L4-empty-short-ack](bugs/L4-empty-short-ack.md) | L4: another station's empty short ack was accepted |
| [L7-documents-contradict-each-other](bugs/L7-documents-contradict-each-other.md) | L7: The documents contradict each other (L7) |
| [L8-delivered-file-counted-as-expired](bugs/L8-delivered-file-counted-as-expired.md) | L8: `status` counted a delivered file as expired |
| [L8-refusal-outlives-delivery](bugs/L8-refusal-outlives-delivery.md) | L8: a refused `send` stayed listed after its delivery |
| [L9-status-pages](bugs/L9-status-pages.md) | L9 and L10: the status pages understated what was missing |
| [T-cases-fail-on-two-cores](bugs/T-cases-fail-on-two-cores.md) | Five cases fail at times on two cores |
| [T-checks-misjudge-histories](bugs/T-checks-misjudge-histories.md) | The checks misjudged correct histories |
| [T-race-detector-crash](bugs/T-race-detector-crash.md) | The race detector crashes in a synctest bubble |
| [T-resend-overtakes-its-event](bugs/T-resend-overtakes-its-event.md) | A requested repeat appeared before the trial had recorded its request |
| [T-tests-race-with-first-scan](bugs/T-tests-race-with-first-scan.md) | Tests raced with a station's background work |
| [T1-unconfirmed-under-forgotten-id](bugs/T1-unconfirmed-under-forgotten-id.md) | T1: A restored base never confirmed a file that its station knew under a forgotten ID |
| [T2-contact-log-written-after-start](bugs/T2-contact-log-written-after-start.md) | T2: an idle base wrote its contact log after a start |
| [T4-emulator-cut-too-early](bugs/T4-emulator-cut-too-early.md) | T4: the emulator cut a link before its receiver had read it |
| [T5-lost-push-and-request](bugs/T5-lost-push-and-request.md) | T5: The check excused a lost push or request that a relay already had |
| [abandoned-inquiry-expired](bugs/abandoned-inquiry-expired.md) | A restart turned abandoned inquiries into expired files |
| [acks-lag-alert-without-news](bugs/acks-lag-alert-without-news.md) | `CourierAcksLag` could not fire before the first ack |
| [append-only-repeat](bugs/append-only-repeat.md) | An append-only remote never accepted a repeated run |
| [backup-incomplete-history](bugs/backup-incomplete-history.md) | A backup lacked the history that an external delivery log had |
| [backup-modes](bugs/backup-modes.md) | A restore left the key public, or the delivered files unreadable |
| [base-test-waits-for-the-catalogue](bugs/base-test-waits-for-the-catalogue.md) | A test took the catalogue for the piece |
| [base-withholds-lost-catalogue](bugs/base-withholds-lost-catalogue.md) | A new relay ended a catch-up without the files that the base knew |
| [catalogue-starves-payload](bugs/catalogue-starves-payload.md) | The catalogue filled every short contact |
| [checksums-after-restore](bugs/checksums-after-restore.md) | `checksums` exported an outdated list after a restore |
| [checksums-unknown-station](bugs/checksums-unknown-station.md) | `checksums --station` with a wrong name printed nothing and succeeded |
| [closed-wal-database-keeps-day-incomplete](bugs/closed-wal-database-keeps-day-incomplete.md) | A closed database kept its day incomplete |
| [confirmation-displaces-edited-file](bugs/confirmation-displaces-edited-file.md) | A confirmed version displaced a user's edited file |
| [confirmation-during-hook-conflicts](bugs/confirmation-during-hook-conflicts.md) | A version that was confirmed during a hook run became a conflict |
| [contact-done-with-push-unsent](bugs/contact-done-with-push-unsent.md) | A contact was done with most of a push unsent |
| [contact-hook-at-shutdown](bugs/contact-hook-at-shutdown.md) | A shutdown killed the last run of the contact hook |
| [copied-base-shares-work-directory](bugs/copied-base-shares-work-directory.md) | A copy of a base shared the work directory of its running original |
| [copied-directory-reaches-original](bugs/copied-directory-reaches-original.md) | Commands for a copied node directory reached the original |
| [copies-dropped-for-unreported-space](bugs/copies-dropped-for-unreported-space.md) | A station on Btrfs drops all of its second copies |
| [cut-contact-keeps-station-behind](bugs/cut-contact-keeps-station-behind.md) | A cut contact kept a restored station behind |
| [daily-retry-does-not-extend-refusal](bugs/daily-retry-does-not-extend-refusal.md) | A repeated send did not renew its refusal |
| [database-with-memory-journal-is-torn](bugs/database-with-memory-journal-is-torn.md) | A database with a journal in memory is copied inside a transaction |
| [day-complete-after-failed-database-is-purged](bugs/day-complete-after-failed-database-is-purged.md) | A day was complete after a failed database was deleted |
| [day-complete-after-growing-file-is-lost](bugs/day-complete-after-growing-file-is-lost.md) | A day was complete after its growing file was lost |
| [dead-station-raises-no-alert](bugs/dead-station-raises-no-alert.md) | A dead station raises no alert for two weeks |
| [decomposed-names](bugs/decomposed-names.md) | Watch patterns missed names in Unicode's decomposed form |
| [demo-leaves-directory](bugs/demo-leaves-directory.md) | `demo` left its nodes on disk after a hangup or a closed pipe |
| [disk-sync-absent-address](bugs/disk-sync-absent-address.md) | `disk sync` failed when the radio was down |
| [disk-sync-keeps-unreachable-peers](bugs/disk-sync-keeps-unreachable-peers.md) | A disk sync passes the trial of wrong network settings |
| [duplicate-of-lost-file](bugs/duplicate-of-lost-file.md) | The base discarded the last copy of a file as a duplicate |
| [empty-relay-ended-a-catch-up](bugs/empty-relay-ended-a-catch-up.md) | The second visit of an empty relay ended a station's catch-up |
| [empty-selection-selects-everything](bugs/empty-selection-selects-everything.md) | An empty pattern made prune select every version |
| [emulator-retry-ignores-compression](bugs/emulator-retry-ignores-compression.md) | The emulator never retried a compressible file |
| [enrollment-replays-obsolete-pushes](bugs/enrollment-replays-obsolete-pushes.md) | A new node lived through every obsolete push |
| [evicted-delta-stays-held](bugs/evicted-delta-stays-held.md) | An evicted delta was never pulled again |
| [exact-path-read-as-glob](bugs/exact-path-read-as-glob.md) | `expire` of an exact path also expires another file |
| [expire-of-slash](bugs/expire-of-slash.md) | `expire /` selected every file |
| [expiry-erases-names-of-lost-files](bugs/expiry-erases-names-of-lost-files.md) | The expiry of lost files erased their names |
| [failed-resend-hides-expired-file-and-request](bugs/failed-resend-hides-expired-file-and-request.md) | A failed resend hid an expired file and its request |
| [failed-upgrades-evict-upgrade-for-later-nodes](bugs/failed-upgrades-evict-upgrade-for-later-nodes.md) | Three failed upgrades evict the working one for later nodes |
| [forecast-ignores-bulk](bugs/forecast-ignores-bulk.md) | The fill forecast ignored the limit of bulk files |
| [forecast-ignores-sources](bugs/forecast-ignores-sources.md) | The fill forecast ignored sources on the store's disk |
| [forgotten-return-blocks-directory](bugs/forgotten-return-blocks-directory.md) | A forgotten return of a displaced file keeps a directory from its path |
| [former-catalogue-fills-contacts](bugs/former-catalogue-fills-contacts.md) | A station that was once restored got its catalogue back in every contact |
| [former-fleet-and-blackout-fail-pushes](bugs/former-fleet-and-blackout-fail-pushes.md) | A former fleet hid results, and a blackout ended the wait for space |
| [full-disk-checkpoint-tears-watched-database](bugs/full-disk-checkpoint-tears-watched-database.md) | A checkpoint on a full disk tore a delivered database |
| [growing-file-blocked-by-its-start](bugs/growing-file-blocked-by-its-start.md) | A growing file is blocked by its own acked start |
| [increment-after-lost-version-blocks-recover](bugs/increment-after-lost-version-blocks-recover.md) | An increment after a lost version kept `recover` from expiring any file |
| [inherited-request-not-cancelled](bugs/inherited-request-not-cancelled.md) | A second base could not cancel a request of the first |
| [inquiry-of-replaced-directory](bugs/inquiry-of-replaced-directory.md) | An inquiry stayed pending after its source had changed type |
| [intact-recovered-database-is-refused](bugs/intact-recovered-database-is-refused.md) | An intact database is refused for a partial checkpoint |
| [interrupted-upgrade-from-0-1-0-stops-delivery](bugs/interrupted-upgrade-from-0-1-0-stops-delivery.md) | A crash in the first start after 0.1.0 makes the base take itself for restored (open) |
| [interrupted-upgrade-from-0-2-0-reports-uploads-lost](bugs/interrupted-upgrade-from-0-2-0-reports-uploads-lost.md) | A crash in the first start after 0.2.0 makes moved uploads count as lost |
| [later-node-gets-superseded-file](bugs/later-node-gets-superseded-file.md) | A later node gets a superseded file |
| [later-node-runs-staged-program-last](bugs/later-node-runs-staged-program-last.md) | A later node runs a staged program after newer ones |
| [layout-that-cannot-start](bugs/layout-that-cannot-start.md) | `config check` and `recover` accepted a base that cannot start |
| [long-growing-path-is-never-removed](bugs/long-growing-path-is-never-removed.md) | The link of a growing file with a long path stayed |
| [lost-packet-on-slow-link](bugs/lost-packet-on-slow-link.md) | One lost packet ended a contact on a very slow link |
| [minimum-contact-timeout](bugs/minimum-contact-timeout.md) | The smallest contact timeout ended idle contacts |
| [moved-upload-copy-is-deleted](bugs/moved-upload-copy-is-deleted.md) | The base deleted an upload copy that it had moved on a full disk |
| [new-file-drops-copies-of-a-query](bugs/new-file-drops-copies-of-a-query.md) | A new file dropped the second copies that a pattern requested |
| [new-key-belongs-to-root](bugs/new-key-belongs-to-root.md) | `recover --approve new-key` left a key that the service could not read |
| [new-store-erases-catalogue](bugs/new-store-erases-catalogue.md) | A station's new store erased the names of its lost files |
| [new-store-sends-urgent-file-as-bulk](bugs/new-store-sends-urgent-file-as-bulk.md) | A new store sent an urgent watched file as bulk |
| [non-utf8-pattern](bugs/non-utf8-pattern.md) | A name that is not UTF-8 selected other files |
| [obsolete-settings-after-restore-or-refusal](bugs/obsolete-settings-after-restore-or-refusal.md) | Obsolete settings still took effect after a restore or a refusal |
| [old-command-expires-protected-file](bugs/old-command-expires-protected-file.md) | After a pushed upgrade, the old `recover` expired a protected file |
| [open-bugs](bugs/open-bugs.md) | The test of each open bug |
| [open-finds-in-catch-up-and-second-bases](bugs/open-finds-in-catch-up-and-second-bases.md) | Open finds in a restored station's catch-up, with a second base, and on full nodes |
| [open-finds-in-days-and-sidecars](bugs/open-finds-in-days-and-sidecars.md) | Open finds in day states and SQLite sidecars |
| [orphaned-delta-blocks-recover](bugs/orphaned-delta-blocks-recover.md) | A delta without its earlier bytes kept `recover` from finishing |
| [outage-stops-unconfirmed-uploads](bugs/outage-stops-unconfirmed-uploads.md) | An outage stopped the uploads of unconfirmed files for good |
| [outdated-replica-of-the-history](bugs/outdated-replica-of-the-history.md) | An index from a backup vouched for a damaged delivery log |
| [patterns-of-a-replaced-base-applied](bugs/patterns-of-a-replaced-base-applied.md) | The standing patterns of a replaced base still applied |
| [postponed-check-of-bad-sector](bugs/postponed-check-of-bad-sector.md) | Retries of a contact postponed the check of a bad sector |
| [power-cut-after-restore-empties-key-and-spool](bugs/power-cut-after-restore-empties-key-and-spool.md) | A power cut after a restore empties the key, the settings and the spool |
| [power-cut-empties-recorded-stub-and-blocks-path](bugs/power-cut-empties-recorded-stub-and-blocks-path.md) | A power cut empties a recorded stub |
| [power-cut-loses-file-archived-to-local-disk](bugs/power-cut-loses-file-archived-to-local-disk.md) | A power cut loses a file that the rclone hook archived to a local disk |
| [power-cut-revives-removed-source-as-empty-version](bugs/power-cut-revives-removed-source-as-empty-version.md) | A power cut undoes the removal of a source |
| [prune-forgets-absent-version](bugs/prune-forgets-absent-version.md) | `prune` forgot a version that was absent for a while |
| [prune-on-full-disk-unrecorded](bugs/prune-on-full-disk-unrecorded.md) | `verify` reports versions as missing that `prune` deleted on a full disk |
| [prune-without-evidence](bugs/prune-without-evidence.md) | `prune` deleted versions without a newer or an uploaded copy |
| [pushes-blocked-or-reordered](bugs/pushes-blocked-or-reordered.md) | Pushes that blocked a node, overtook others, or were wrongly `applied` |
| [random-check-failures-522b87e](bugs/random-check-failures-522b87e.md) | Random checks that fail at 522b87e (open) |
| [recover-expires-unreadable-file](bugs/recover-expires-unreadable-file.md) | `recover` expired an intact file after a short disk outage |
| [recover-ignores-new-fleet](bugs/recover-ignores-new-fleet.md) | `recover` accepted a key of the previous fleet |
| [recover-moves-foreign-directories](bugs/recover-moves-foreign-directories.md) | `recover` moved an instrument's directory along with a damaged store |
| [recover-replaces-store-on-full-disk](bugs/recover-replaces-store-on-full-disk.md) | `recover` offers to replace an intact store on a full disk |
| [recover-request-recorded-late](bugs/recover-request-recorded-late.md) | The simulation reported a requested delivery as a repeat |
| [refusals-during-contact](bugs/refusals-during-contact.md) | Refusals during a contact missed the base's metrics |
| [relay-drops-request-of-lost-base](bugs/relay-drops-request-of-lost-base.md) | A relay drops a request when it hears of the restored base from another node (partly fixed) |
| [relay-of-other-station-ends-catch-up](bugs/relay-of-other-station-ends-catch-up.md) | Another station's relay ended a station's catch-up |
| [remount-misses-automount-and-bind](bugs/remount-misses-automount-and-bind.md) | A returned disk stayed dead under an automount or a bind mount |
| [renamed-truncated-file-overwrites-acked-bytes](bugs/renamed-truncated-file-overwrites-acked-bytes.md) | A renamed and truncated file overwrote its acked bytes |
| [replayed-upgrade-downgrades-node](bugs/replayed-upgrade-downgrades-node.md) | A replayed upgrade downgraded a restored node |
| [request-cancel-of-slash](bugs/request-cancel-of-slash.md) | `request cancel /` cancelled every request |
| [request-waits-for-abandoned-file](bugs/request-waits-for-abandoned-file.md) | `recover` waits for an answer about an abandoned growing file |
| [resend-of-displaced-file](bugs/resend-of-displaced-file.md) | The resend of a file displaced the directory that had replaced it |
| [resends-fill-station-disk](bugs/resends-fill-station-disk.md) | Resends of small copies fill the station's disk |
| [reset-clock-blocks-pushes](bugs/reset-clock-blocks-pushes.md) | Clock steps blocked later pushes, or ended a wait or a trial |
| [restart-forgets-waiting-deltas](bugs/restart-forgets-waiting-deltas.md) | A restart made a station forget the base's waiting deltas |
| [restart-loop-makes-base-hold-files](bugs/restart-loop-makes-base-hold-files.md) | After 4,096 failed starts the base takes itself for restored (open) |
| [restart-revives-acked-increments](bugs/restart-revives-acked-increments.md) | A restart made acked increments pending again |
| [restore-into-mount-point](bugs/restore-into-mount-point.md) | The runbook nested a backup in a node directory that is a mount point |
| [restore-on-fat-unnoticed](bugs/restore-on-fat-unnoticed.md) | A station on exFAT did not notice its restore |
| [restore-reverts-watched-subdirectory](bugs/restore-reverts-watched-subdirectory.md) | A restore reverted a watched directory inside the node directory |
| [restore-with-earlier-output-disk](bugs/restore-with-earlier-output-disk.md) | A restored base trusts the lineage of an output disk that it has left |
| [restore-with-linked-disks](bugs/restore-with-linked-disks.md) | Backup and recovery mishandled links to other disks |
| [restored-base-forgets-stubs](bugs/restored-base-forgets-stubs.md) | A restored base took the stubs of its hook for edited files |
| [restored-base-loses-pending-upload](bugs/restored-base-loses-pending-upload.md) | A restored base never uploaded a pending file as current |
| [restored-base-reads-stub-during-hook](bugs/restored-base-reads-stub-during-hook.md) | A restored base took its own read of a stub for an upload |
| [restored-station-revives-ended-watch](bugs/restored-station-revives-ended-watch.md) | A restored station refused an unwatch and then applied the watch |
| [restored-station-revives-refusal](bugs/restored-station-revives-refusal.md) | A restored station revives the refusal of a delivered file (open) |
| [restored-station-runs-obsolete-removal-of-pending-push](bugs/restored-station-runs-obsolete-removal-of-pending-push.md) | A restored station removed sources by a replaced watch that was still pending |
| [retained-duplicate-overwrites-other-file](bugs/retained-duplicate-overwrites-other-file.md) | Retaining a duplicate destroyed the one named like its temporary file |
| [returned-relay-refuses-settings-before-their-program](bugs/returned-relay-refuses-settings-before-their-program.md) | A returned relay refuses settings that precede their program |
| [returned-store-loses-path](bugs/returned-store-loses-path.md) | A version of a returned store lost its path to the interim store (partly fixed) |
| [returning-base-revives-pattern](bugs/returning-base-revives-pattern.md) | A returning base revived a cancelled pattern |
| [revoked-mark-survives-as-copy](bugs/revoked-mark-survives-as-copy.md) | A revoked station's mark survives as a copy |
| [revoked-relay-is-listed-as-lacking-applied-push](bugs/revoked-relay-is-listed-as-lacking-applied-push.md) | A revoked relay was listed as lacking a push that it had applied |
| [rollback-strands-shared-resend](bugs/rollback-strands-shared-resend.md) | A rollback to 0.3.0 stranded a resend that shares its copy |
| [runbook-quota-edit](bugs/runbook-quota-edit.md) | The runbook's quota edit broke valid settings |
| [runbook-second-restore](bugs/runbook-second-restore.md) | The runbook's second restore salvaged the wrong directory |
| [second-base](bugs/second-base.md) | Two bases with different names both delivered |
| [send-file-and-directory](bugs/send-file-and-directory.md) | One `send` gave a file and a directory the same path |
| [shutdown-after-failed-hook-run](bugs/shutdown-after-failed-hook-run.md) | A shutdown discarded the success of a hook that had no upload copy |
| [simulation-failures-0.4.0](bugs/simulation-failures-0.4.0.md) | Simulated histories that still fail (open) |
| [simulation-order-failures](bugs/simulation-order-failures.md) | A torn sync marker made a base with a complete history count as restored |
| [simulation-release-failures](bugs/simulation-release-failures.md) | Payloads of a lost store stayed for ever without the 30-day expiry |
| [slow-commit-drops-copy](bugs/slow-commit-drops-copy.md) | A slow commit cost a second copy |
| [stale-wal-corrupts-finished-database](bugs/stale-wal-corrupts-finished-database.md) | An obsolete write-ahead log corrupted a delivered database |
| [station-disk-outage-deletes-copies](bugs/station-disk-outage-deletes-copies.md) | A short outage of the station's disk deletes its second copies |
| [station-kill-on-full-disk-loses-ack](bugs/station-kill-on-full-disk-loses-ack.md) | A station that is killed on a full disk lists a delivered file as lost |
| [stub-blocks-later-versions](bugs/stub-blocks-later-versions.md) | A hook's stub kept every later version from its path |
| [stub-destroys-unconfirmed-version](bugs/stub-destroys-unconfirmed-version.md) | A hook's stub destroyed an unconfirmed version |
| [unexpandable-file-blocks-base](bugs/unexpandable-file-blocks-base.md) | A file that the base could not expand blocked files that fit |
| [unexpandable-file-blocks-relays](bugs/unexpandable-file-blocks-relays.md) | A file that the base cannot expand blocks relays (open) |
| [unreported-station-raises-no-alert](bugs/unreported-station-raises-no-alert.md) | A station that never reported raised no alert |
| [upload-copy-displaces-directory](bugs/upload-copy-displaces-directory.md) | The repeat of a hook run displaced a newer directory at the remote |
| [urgent-file-sent-as-bulk](bugs/urgent-file-sent-as-bulk.md) | A new store sends an urgent watched file as bulk (open) |
| [usage-compared-before-trim](bugs/usage-compared-before-trim.md) | A test compared a relay's usage before its packs were trimmed |
| [waiting-push-blocks-log-or-ends-early](bugs/waiting-push-blocks-log-or-ends-early.md) | The wait for an earlier push blocked logs, and a clock correction ended it |
| [watch-idle-restart](bugs/watch-idle-restart.md) | A restart cleared `watch_idle` |
| [watchdog-leaves-stopped-processes](bugs/watchdog-leaves-stopped-processes.md) | A slow watchdog left a hook's descendants stopped |
| [whole-successor-deletes-version](bugs/whole-successor-deletes-version.md) | A version that travelled whole deleted its finished predecessor |
