# Can the tests fail?

A test that passes proves little until it has been seen to fail. `simulation/scripts/plant_bugs.py` substitutes a few
tokens in one file, compiles that file into a directory ahead of the class path, and runs one named test with and without
it. Switches in the product would have been simpler to keep current, but would ship the bugs. A general mutation tool would
spend its time on thousands of mutants that say nothing about the protocol.

Each test was chosen before the first run. 18 of 21 bugs were caught, and three escaped:

| Escaped | Why | New test |
|---|---|---|
| `acknowledge-before-remote-fsync`, `commit-before-primary-fsync` | `allNodesLosePowerAtOnce` keeps all three disks, so one member that has synced hides another that has not. | One member has a slow disk. At the acknowledgement, it loses power and the other two lose their disks. |
| `scan-ignores-fence` | `regionJoinsWhileOneConsumerReplicaIsCutOff` cuts the replica off from its input too, so it cannot pass the fence anyway. | The replica keeps its input, and the split falls between the fence and the catalog's update. |

Two rewrites of the fence test let the bug escape again. Both cut off the first region, which probably held the catalog's
leader and so learned of the stream first. The test now cuts off a distant region as soon as any node knows the stream.

Other tests were not run against these three, so they may have caught them.

| Bug | Caught by |
|---|---|
| `commit-without-backups` | `IngestRandomFaultTest.membersAgreeAndKeepEachAcknowledgedRowOnce` |
| `acknowledge-before-remote-fsync` | `AcknowledgementTest.anyOneMemberHasARowOnDiskAtTheMomentOfItsAcknowledgement` |
| `commit-before-primary-fsync` | `AcknowledgementTest.anyOneMemberHasARowOnDiskAtTheMomentOfItsAcknowledgement` |
| `restarted-member-vouches` | `IngestDurabilityTest.membersWithEmptyOrOldDisksDoNotVouchForEachOther` |
| `conflicting-resend-acknowledged` | `EventTimeTest.rowBehindTheBoundaryIsRefusedWithAReason` |
| `resend-logged-twice` | `EventTimeTest.resendAfterALostAcknowledgementAndTwoRestartsCountsEachRowOnce` |
| `low-disk-refuses-backlog` | `StreamLifecycleTest.backlogIsAcceptedOnADiskThatRefusesLiveDataBeyondAHole` |
| `catalog-ignores-conditions` | `ReplicatedCatalogTest.oneOfTwoConflictingTransactionsWinsAndTheLoserSeesIt` |
| `scan-ignores-fence` | `RegionLifecycleTest.replicaThatKeepsItsInputButMissesANewRegionStopsAtTheFence` |
| `correction-without-undo` | `NetworkFaultTest.shortBoundOnLongLinksBecomesStableAgain` |
| `revision-without-undo` | `PartialInputTest.briefOutageAndLaggingSiteAreDeliveredDuringALongOutage` |
| `late-input-not-revised` | `PartialInputTest.briefOutageAndLaggingSiteAreDeliveredDuringALongOutage` |
| `stable-without-overdue-input` | `EventTimeTest.sourceWhoseClockIsADayFastMakesNoOtherRowLate` |
| `deadline-doubled` | `NetworkFaultTest.lateInputIsRevisedInWhileAnotherRegionStaysCutOff` |
| `tentative-lane-shares-state` | `EventTimeTest.leftJoinEmitsNoStableNullRowForAPartnerThatArrivesLate` |
| `restore-drops-state` | `EventTimeTest.hoppingWindowContinuesAfterARestoredCheckpoint` |
| `checkpoint-before-output-fsync` | `FeedTest.syncedSegmentsSurvivePowerLossAndTrimmingFreesFiles` |
| `trim-ignores-consumers` | `RetentionTest.inputIsKeptWhileEveryReplicaOfItsQueryIsDown` |
| `evict-before-catch-up` | `ReplicaReplacerTest.lostReplicaIsEvictedOnlyAfterItsReplacementHasCaughtUp` |
| `digest-not-compared` | `DigestTest.replicaWithDifferentOutputStopsItsQueryAlone` |
| `stall-not-announced` | `NodeFaultTest.queryStallsWhileEveryReplicaOfAMiddleStageIsUnreachable` |
