# The test of each open bug

A model compared the [known issues](../../docs/known-issues.md) with the tests. Each `Test` calls `knownbug.Expect`, and fails if `COURIER_SHOW_KNOWN_BUGS=1` is set.
Each other name is a case in `test/cases/expected_failures.txt`. An ID is that of the related fault of release 0.3.0.

## A file on relays is lost with its station

| When | ID | Test | Journal |
| --- | --- | --- | --- |
| A delta, and the base's disk fails | D7 | `TestRelayedDeltaSurvivesTheLossOfTheStationAndTheBaseDisk` | [D7-delta-needs-base-disk](D7-delta-needs-base-disk.md) |
| It blocks its replacement | D8 | `TestOverdueDeltaThatBlocksItsReplacementIsKept` | [D8-deltas-given-up](D8-deltas-given-up.md) |
| A restored station expires its predecessor | D4 | `TestRestoredStationRefusesAnExpiryThatAnOverdueRelaysDeltaNeeds` | [D4-expired-predecessor](D4-expired-predecessor.md) |
| `expire --fleet` does | D4 | `TestRelayedDeltaSurvivesAFleetExpiryAtAnUninformedBase` | [D4-expired-predecessor](D4-expired-predecessor.md) |
| A stolen relay counts as a holder | F10 | `TestInventedHoldingsProtectNoFile` | [E8-F10-L5-open-fleet-limits](E8-F10-L5-open-fleet-limits.md) |

## Bytes are lost or torn

| When | ID | Test | Journal |
| --- | --- | --- | --- |
| A database other than SQLite is copied inside a commit | C10 | `TestSnapshotIsNotTakenInsideADatabaseCommit` | [C10-C13-H9-limits-of-watching](C10-C13-H9-limits-of-watching.md) |
| A closed file is overwritten | C13 | `TestClosedFrameThatAScanHasSeenIsDelivered` | [C10-C13-H9-limits-of-watching](C10-C13-H9-limits-of-watching.md) |

## No second copy is left

| When | ID | Test | Journal |
| --- | --- | --- | --- |
| An abandoned growing file | A6 | `TestAbandonedGrowingFileHasASecondCopy` | [A6-inquiry-leaves-no-copy](A6-inquiry-leaves-no-copy.md) |
| Only a relay of 0.2.0 | A5 | `TestStationKeepsItsCopyIfOnlyAcksFollowAnAddedHook` | [A5-added-hook](A5-added-hook.md) |

## A file never arrives

| When | ID | Test | Journal |
| --- | --- | --- | --- |
| Relays are full of a lost file | E8 | `TestStrandedPiecesBlockNoOtherFile` | [E8-F10-L5-open-fleet-limits](E8-F10-L5-open-fleet-limits.md) |
| Or of one that the base cannot expand |  | `content/unexpandable_file_blocks_relays` | [unexpandable-file-blocks-relays](unexpandable-file-blocks-relays.md) |
| The base holds the file's own start |  | `content/rewritten_header_is_blocked_by_acked_start` | [growing-file-blocked-by-its-start](growing-file-blocked-by-its-start.md) |

## Contacts carry nothing

| When | ID | Test | Journal |
| --- | --- | --- | --- |
| Second copies fill the station | A3 | `content/second_copies_stop_increments` | [A3-new-file-drops-requested-copies](A3-new-file-drops-requested-copies.md) |

## A growing database travels whole

| When | ID | Test | Journal |
| --- | --- | --- | --- |
| It changes more than a few pages | C1 | `answers/database_without_table_pages_travels_whole`, `answers/growing_database_travels_whole_and_stalls`, `content/growing_database_restarts_after_each_version` | [C1-growing-database-stalls](C1-growing-database-stalls.md) |

## A node does not exit or answer

| When | ID | Test | Journal |
| --- | --- | --- | --- |
| A hung FUSE share | E5 | `ingest/send_from_hung_share_blocks_station` | [E5-hung-share](E5-hung-share.md) |
| A full ZFS or Btrfs disk | E6 | `TestNodePublishesItsAPIOnADiskThatRefusesOverwrites` | [E6-full-btrfs](E6-full-btrfs.md) |

## An older version has the path, or none

| When | ID | Test | Journal |
| --- | --- | --- | --- |
| An older lost version is sent again | C12 | `TestRepairOfAnOlderVersionLeavesTheNewestInPlace` | [C12-lost-version-grown-source](C12-lost-version-grown-source.md) |
| Both ends were restored: a revert | H8 | `TestInquiryIsNoDuplicateIfTheAckOfAForgottenVersionIsLost`, `TestInquiryIsNoDuplicateIfItsChangeTimeIsBehindTheStationsEarlierClock` | [H8-revert-taken-for-duplicate](H8-revert-taken-for-duplicate.md) |
| A station returns to an earlier store | H10 | `TestVersionOfAReturnedStoreTakesThePathIfItsRunEndsUnordered`, `TestLateFileOfAnInterimStoreLeavesThePathToTheReturnedStore` | [returned-store-loses-path](returned-store-loses-path.md) |
| A non-empty stub of a killed run |  | `TestNonEmptyStubOfAKilledRunBlocksNoVersion` | [stub-blocks-later-versions](stub-blocks-later-versions.md) |
| A stub is newer than the backup |  | `TestStubThatIsNewerThanTheBackupBlocksNoVersion` | [restored-base-forgets-stubs](restored-base-forgets-stubs.md) |

## A file arrives twice, or a user's file is moved

| When | ID | Test | Journal |
| --- | --- | --- | --- |
| A watched archive was copied back | H8 | `TestArchiveThatWasCopiedBackIsNotDeliveredAgain` | [H8-revert-taken-for-duplicate](H8-revert-taken-for-duplicate.md) |
| A log pauses | H12 | `TestPausedLogIsNotDeliveredAsFinished` | [H12-unfinished-files](H12-unfinished-files.md) |
| It is delivered unfinished and then finished | H9 | `TestFinishedVersionDoesNotRepeatTheBytesOfAnUnfinishedOne` | [C10-C13-H9-limits-of-watching](C10-C13-H9-limits-of-watching.md) |

## An upload is missing or in doubt

| When | ID | Test | Journal |
| --- | --- | --- | --- |
| A crash after a long outage | B4 | `TestRunThatACrashInterruptsAfterALongOutageIsRepeated` | [shutdown-after-failed-hook-run](shutdown-after-failed-hook-run.md) |
| An uploader detaches | B2 | `TestDetachedUploaderEndsWithACanceledRun` | [B2-orphaned-hook](B2-orphaned-hook.md) |

## A request is lost, or cannot be cancelled

| When | ID | Test | Journal |
| --- | --- | --- | --- |
| The base was restored | I9 | `TestRestoredBaseKeepsARequestThatNoRelayHas` | [I9-request-for-forgotten-id](I9-request-for-forgotten-id.md) |
| Another base has taken over |  | `custody/late_relay_revives_request_cancelled_at_spare`, `custody/returning_base_keeps_request_cancelled_at_spare` | [open-finds-in-catch-up-and-second-bases](open-finds-in-catch-up-and-second-bases.md) |

## `recover` is wrong, or does not finish

| When | ID | Test | Journal |
| --- | --- | --- | --- |
| A revoked key of a node that never dials | F7 | `TestStationThatIsDialedLearnsOfARelaysRefusal` | [F7-recover-with-revoked-key](F7-recover-with-revoked-key.md) |
| Uploads of 0.2.0 | I6 | `TestFileThatLeftBeforeTwoUpgradesMayBeUploaded`, `upgrade/recover_reports_uploads_lost_after_two_upgrades` | [I6-verify-false-changes](I6-verify-false-changes.md) |

## A day has the wrong state

| When | ID | Test | Journal |
| --- | --- | --- | --- |
| A disk image | J2 | `TestRefusalOutlastsAnUndetectedRestore` | [J2-forgotten-refusals](J2-forgotten-refusals.md) |
| A revoked station of 0.3.0 | J2 | `TestRevokedStationWithoutCoverageCompletesNoDay` | [J2-forgotten-refusals](J2-forgotten-refusals.md) |
| A clock that is slightly ahead | J3 | `TestClockThatIsSlightlyAheadClosesNoDay` | [J2-forgotten-refusals](J2-forgotten-refusals.md) |
| An unfinished file is renamed | J6 | `TestRenamedFileCompletesItsUnfinishedVersion`, `TestRenameDuringADowntimeCompletesAnUnfinishedVersion`, `ingest/renamed_open_file_keeps_day_incomplete`, `ingest/renamed_file_with_new_header_keeps_day_incomplete` | [J6-renamed-unfinished-file](J6-renamed-unfinished-file.md) |
| A refused file has grown | J2 | `TestRefusalOfARemovedWatchEndsWithTheDeliveryOfItsGrownFile`, `TestRefusalOfALostStoreEndsWithTheDeliveryOfItsGrownFile` | [J2-forgotten-refusals](J2-forgotten-refusals.md) |

## A push is wrong

| When | ID | Test | Journal |
| --- | --- | --- | --- |
| A binary converts the store | K5 | `TestBinaryThatConvertsTheStoreIsRolledBack` | [K5-trial-rollbacks](K5-trial-rollbacks.md) |
| A clock step ends a trial |  | `TestForwardClockStepDoesNotEndATrial` | [reset-clock-blocks-pushes](reset-clock-blocks-pushes.md) |
| Or shortens a wait |  | `TestForwardClockStepDoesNotShortenAWait` | [reset-clock-blocks-pushes](reset-clock-blocks-pushes.md) |
| A new node lacks `peers` |  | `TestEnrolledUpgradeHasPeersForItsTrial`, `TestEnrolledPeersDoNotWaitForAStagedProgram` | [obsolete-settings-after-restore-or-refusal](obsolete-settings-after-restore-or-refusal.md) |

## A wait is too long

| When | ID | Test | Journal |
| --- | --- | --- | --- |
| Basis files block a full base | E10 | `TestBasisFilesDoNotBlockAFullBaseForTwoWeeks` | [E10-basis-budget-restart](E10-basis-budget-restart.md) |
| A holder outside the forecast delays protection |  | `TestHolderOutsideTheForecastDelaysNoProtection` | [protection-in-0.5.0](../protection-in-0.5.0.md) |
| A dead station keeps its claims | E10 | `TestClaimsOfADeadStationExpireIfItsLastVisitorIsLost` | [E10-late-timeouts](E10-late-timeouts.md) |

## A key or an enrollment is exposed to a rare fault

| When | ID | Test | Journal |
| --- | --- | --- | --- |
| The base's directory is restored | F9 | `TestRecoverUpdatesTheRosterOfARestoredBase` | [F9-partial-enrollment](F9-partial-enrollment.md) |
| The base's directory is removed | F9 | `TestEnrollmentDoesNotFailTheRemovalOfTheBaseDirectory` | [F9-partial-enrollment](F9-partial-enrollment.md) |
| A corrupt block keeps its CRC and its nonce | F11 | `TestBlocksWithEqualChecksumsHaveDifferentNonces` | [E8-F10-L5-open-fleet-limits](E8-F10-L5-open-fleet-limits.md) |
| Blocks travel outside TLS | F11 | `TestEavesdropperCannotFollowABlock` | [E8-F10-L5-open-fleet-limits](E8-F10-L5-open-fleet-limits.md) |

## A smaller answer is wrong

| When | ID | Test | Journal |
| --- | --- | --- | --- |
| The forecast |  | `custody/forecast_omits_sources_removed_after_ack` | [open-finds-in-catch-up-and-second-bases](open-finds-in-catch-up-and-second-bases.md) |
| A replacement exceeds the quota | E13 | `TestReplacementKeepsToTheQuota` | [E13-restart-cancels-compaction](E13-restart-cancels-compaction.md) |
| A delivered file is `refused` | L8 | `recovery/restored_station_revives_refusal` | [restored-station-revives-refusal](restored-station-revives-refusal.md) |
| `backup` refuses a new base | I2 | `TestBackupAcceptsANewBaseWhoseStoreDiskWasFull` | [backup-incomplete-history](backup-incomplete-history.md) |
| A relay has the wrong reason | L5 | `TestRelayIsFullForOneLargeFileAmongSmallOnes` | [E8-F10-L5-open-fleet-limits](E8-F10-L5-open-fleet-limits.md) |

## Tests and cases whose names state their bugs

| Test | Journal |
| --- | --- |
| `group/absent_member_misses_taken_files_after_restarts` | [promise-check-of-the-group](../promise-check-of-the-group.md) |
| `recovery/standing_slash_pattern_cannot_be_cancelled` | [open-finds-in-catch-up-and-second-bases](open-finds-in-catch-up-and-second-bases.md) |
| `upgrade/disk_sync_keeps_unreachable_peers` | [disk-sync-keeps-unreachable-peers](disk-sync-keeps-unreachable-peers.md) |
| `upgrade/later_node_misses_correction_beside_new_file` | [later-node-gets-superseded-file](later-node-gets-superseded-file.md) |
| `TestEnrolledFilesWaitForAHeldStage` | [later-node-runs-staged-program-last](later-node-runs-staged-program-last.md) |
| `TestUnwatchFromAfterARestoreEndsAReplayedWatch` | [restored-station-revives-ended-watch](restored-station-revives-ended-watch.md) |
| `upgrade/returned_relay_refuses_settings_before_their_program` | [returned-relay-refuses-settings-before-their-program](returned-relay-refuses-settings-before-their-program.md) |
| `TestSuccessorPassesARelayThatIsFullOfItsWaitingPredecessor`, `TestScenarioStationKeepsItsAcksOnADiskThatRefusesOverwrites` | [import-finds-after-review](import-finds-after-review.md) |
| `TestScenarioBundleFitsASmallBaseOfWhichTheStationHasNotHeard`, `TestLateRecordOfTheLostBaseBeginsNoSecondTakeover`, `TestUploadThatDeletesItsFileSurvivesAKillOnADiskThatRefusesWrites`, `TestVersionOfARestoredStoreFollowsItsIncrementAfterTheClockIsSetBack` | [promise-check-of-0.5.0](../promise-check-of-0.5.0.md#open) |
| `TestIncrementFollowsARaisedVersionOfADiskImage` | [review-of-changed-checks](review-of-changed-checks.md#the-changes-since-ebd83c81) |
| `TestScanContinuesAfterARebuildOfTheTable`, `TestRemovedVersionStaysAbsentAfterAPowerLoss` | [client-check-of-0.5.0](../client-check-of-0.5.0.md) |
| `TestRestoredBaseAddsAReturnedRequestToItsOwn` | [relay-drops-request-of-lost-base](relay-drops-request-of-lost-base.md) |
| `TestBaseRecognizesItsRecordAfterManyFailedStarts` | [restart-loop-makes-base-hold-files](restart-loop-makes-base-hold-files.md) |
| `TestScenarioRetiredBundleOutlastsTheLossOfItsSuccessor`, `TestScenarioAckedInquiryIsFreedAfterBothEndsLoseTheirStores`, `TestScenarioFullBaseAcksTheFileThatItListsAsDelivered`, `TestRestoredStationSupersedesALostRunWhoseHintsAreObsolete` | [promise-check-of-0.5.0](../promise-check-of-0.5.0.md#the-final-sweep) |
| `TestUnloadedFileSurvivesACrashOfTheBase` | [field-test-bundles-and-contacts](../field-test-bundles-and-contacts.md) |
| `TestWildcardAuthorityCoversEveryPort`, `TestFirstMarkerLeavesWhenASecondSetReplacesAMember` | [archive-trial](../archive-trial.md) |
| `TestUsedUpBudgetRefillsAtAStationThatIsMostlySwitchedOff`, `links/released_station_on_link_gives_relays_nothing`, `links/unanswered_peer_address_exceeds_link_budget` | [metered-links-as-an-operator](metered-links-as-an-operator.md) |

## Without a test that fails

| Known issue | ID | Why |
| --- | --- | --- |
| The simulator is 42% off on `circuit` | L6 | It takes [an emulation of 70,000 files](../week-long-emulations.md#the-circuits-tail-differs). A smaller fleet did not show the difference. |
| Relays block each other with deltas or protected files | E8 | None was written. |
| A stolen relay floods hints | F10 | The flood is bounded, which `TestFloodOfHintsFitsInARelaysMemory` checks. No other result is specified. |
| Relays see file sizes | F11 | The format [has no padding](../../docs/security.md#what-sizes-reveal), so there is no expected size. |
| A kill within a second of a refused `send`, with over 500 refusals | J2 | None was written. |
| A restored station with thousands of pending files; a power cut with an unsynced source or a `crypt` remote; omitted recipients of a push | | These remainders of fixes were found by reading or in single probes. |
| A relay keeps a bundle whose members a group has acked | | None was written. [One simulated history](../base-group-simulation.md#what-remains) shows it. |
| A relay is unlisted | L5 | No message can reach a base on another machine from a relay that was enrolled alone and never ran. |

## Limits of these tests

- `TestRelayedDeltaSurvivesAFleetExpiryAtAnUninformedBase` publishes the expiry itself, so it would miss a fix inside the command.
- `TestBackupAcceptsANewBaseWhoseStoreDiskWasFull` has the files of `TestBackupRefusesTheStoreUnderAMountPoint`, which expects the opposite. A fix needs more evidence.
