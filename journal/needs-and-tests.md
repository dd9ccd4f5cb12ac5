# The tests of users' needs and of other systems' failures

These two lists guided the first tests. A test without a package is in `test/`.

## What users need

| Need | Tests |
| --- | --- |
| **Station** | |
| S1. A growing file ends with its final bytes | `TestWatchedDayFileEndsWithItsFinalBytes`, `station/store.TestChangeDuringCopyIsRefused` |
| S2. Temporary and reused names; free space for instruments | `TestWatchedDayFileEndsWithItsFinalBytes`, `watch.TestReusedNameGivesAVersionEachTime`, `station/store.TestSpoolLeavesTheFreeSpaceReserve` |
| S3. Sources stay; refused files are retried | `TestRefusedWatchedFileIsRetriedAndRemovedAfterDelivery`, `watch.TestOnlyAnUnchangedFileIsRemoved` |
| S4. Odd file names | `TestSendContinuesPastFailuresAndKeepsNameBytes` |
| S5. Power cuts | `station/store.TestFaultsDuringAcceptanceAndAcks` |
| S6. An unmounted disk | `TestOnlyInitStoreRecreatesMissingStore`, `TestBaseKeepsACleanTreeOnASeparateDisk` |
| S7. 60 relays, clones and mixed releases | `TestInitEnrollsSixtyRelaysOrNone`, `TestClonedRelaysAreReportedAndBothDeliver`, `transport.TestNewestCommonVersionIsSelected` |
| S8. Priority by pattern | `TestWatchedDayFileEndsWithItsFinalBytes`, `scheduler.TestPrioritiesOrderTransfers`, `scheduler.TestOldBulkFileOvertakesNewNormalFiles`, `scheduler.TestUrgentStreamLeavesShareToOtherFiles` |
| S9. Scriptable submission | `TestRepeatedSendReturnsTheSameID`, `cli.TestExecuteExitCodesAndMessages` |
| **Driver** | |
| D1. "Can I drive off?" | `TestDriverIsToldWhetherStayingHelps`, `TestPagesFollowADeliveryInChromium` |
| D2. Contacts start by themselves | `TestDiscoveryDeliversWithoutConfiguration`, `transport.TestSilentContactIsReplacedWhenLinkReturns` |
| D3. No real-time clock | `TestRelaysDeliverWithClocksAt1970And2099`, `clock.TestRelayEstimate` |
| D4. A stolen vehicle | `TestRevocationSpreadsEndsContactAndPurgesCustody`, `TestRelayDiskRevealsNoPathOrContent`, `TestMarksChangeProtectionAndRetiredRelayReportsSafeWipe` |
| D5. USB disks | `TestDiskCarriesFilesAndAcks`; on exFAT only with `COURIER_TEST_DISK` |
| D6. No flash wear while idle | `TestIdleNodesWriteNothingAfterTheirStart`, `relay/store.TestScrubMakesOnePassAWeekAndNeverWrites` |
| **Base** | |
| B1. A clean output tree | `TestBaseKeepsACleanTreeOnASeparateDisk` |
| B2. Versions out of order | `TestBaseOrdersVersionsAndDoesNotRedeliverMovedFiles`, `base/store.TestNewestVersionTakesThePathInAnyOrder` |
| B3. "Where is my file?" | `TestBaseListsFilesAheadOfTheirData` |
| B4. Checksums | `TestBaseExportsAndVerifiesChecksums` |
| B5. A delivery hook | `TestDeliveryHookRunsAtLeastOnceAndDelaysNoAck` |
| B6. Metrics of the whole fleet | `TestHealthOfUnconnectedNodesReachesBaseMetrics` |
| B7. systemd | `TestNodeNotifiesSystemd`, and `sudo test/systemd/run PACKAGE DIRECTORY`, which boots Debian under QEMU |

## Failures reported in other systems

| Report | What courier must do | Tests |
| --- | --- | --- |
| ION-DTN #60 | Recover unaided from a full store | `relay/store.TestAckFreesSpaceWhileEveryWriteFails`, `TestEmulatorDeliversDespiteEveryFault` |
| HDTN #18 | Refuse clearly, and allow a retry | `TestFullQuotaExitsWith3AndLosesNothing` |
| bplib #117 | Confirm custody only after storing | `relay/store.TestCustodyStartsAtCommitAndSurvivesPowerLoss`, `relay/store.TestFaultsLoseNoConfirmedPiece` |
| bplib #99 | Store a repeated handover once | `TestHandoverThatTheSenderForgetsIsStoredOnce` |
| bplib #257 | Reuse no ID after a reinstallation | `station/store.TestOldAckCoversNoFileOfARestoredStation` |
| ION-DTN #90 | Recognize duplicates after a restart | `base/store.TestMovedFileIsDeliveredAgainOnlyOnRequest` |
| pyion #1 | Carry 4 GiB in bounded memory | `TestLargeFileResumesAcrossCutContacts`, with `COURIER_TEST_LARGE` |
| ION-DTN #8 | Handle sizes around 2³¹ and 2³² | `manifest.TestSizesAround32BitsSurviveEncodingAndStriping`, and the test above |
| dtn7-rs #45 | Move a deep queue in short contacts | `TestDeepQueueCrossesShortContacts` |
| dtn7-rs #85 | Record the reason of each deletion | `TestExpiryFreesStationAndRelay` |
| dtn7-rs #84 | Count traffic as liveness | `contact.TestAnyByteKeepsAContactAliveAndSilenceEndsIt` |
| dtn7-go #2 | Start while a peer is sending | `TestRelayRestartsWhileItsPeerIsSending` |
| serval-dna #107 | Resume after a cut at any byte | `TestFileResumesAfterCutsAtRandomBytes`, `relay/store.TestCutPieceResumesAfterPowerLoss` |
| ibrdtn #218 | Deliver every rebuilt file | `base/store.TestFaultAtEveryOperationDeliversExactlyOnce` |
| bplib #11 | Expire nothing by a wrong clock | `TestRelaysDeliverWithClocksAt1970And2099` |
| bp7-rs #6 | Accept files from a node without a clock | `TestEmptiedStationWithAnUnsetClockSupersedesItsEarlierVersions` |
| Syncthing #3757 | Rebuild a damaged index | `relay/store.TestIndexIsRebuiltFromPacks`, `station/store.TestIndexIsRebuiltFromSpoolFiles`, `base/store.TestLogAndIndexRestoreEachOther` |
| hardy #503 | Start without reading the payload | `station/store.TestOpenReadsNoSpoolFile`, `relay/store.TestOpenReadsNoPack` |
| Syncthing #3374, #4077 | Keep only undelivered data on a relay | `TestBoundarySizesArriveIntact` |
| Syncthing #4596 | Use a plain disk as a relay | `TestDiskCarriesFilesAndAcks` |
