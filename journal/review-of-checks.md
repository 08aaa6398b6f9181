# Review of changed tests and checks

## Problem

A check that is changed until it passes can hide a broken promise. A model that wrote none of these changes read the diff of every
existing test since commit 3d2ff17, and every modification in the history of the simulation's invariants, the history checker and the
Sky Watch checker. It compared each with the [promises](../docs/guarantees.md). The verdicts are model-labelled.

## Simulation

Five exemptions were each removed alone, on the same histories of 1,853 seeds from seed 1, at commit 55ebf04.
Three seeds failed with all exemptions in place: 626 (a row 74 ms late), 1097 (a row 6.7 s late) and 1775 (`stable` 1.1 s after
all input was cut off). The table counts the other seeds that fail without the exemption.

| Change | Seeds | Verdict |
|---|---|---|
| `Freshness` excused a row whose older input only a failed replica had | 0 | **Too loose, removed.** The stream was reachable throughout, and promise 1 exempts only the backlog of an unreachable stream. |
| `Reachability` excused input whose site was paused within `max_delay` | 0 | **Too loose, removed.** That input was acknowledged and its links worked. |
| Input must stay reachable until its pane is due | 0 | Within the promise, as no row is due earlier. **Narrowed:** the pane was guessed from the lookback, which gave 1 s to `OVER`, `PIPELINE` and `CUMULATE`. |
| `Stall` restarts its bound if the status leaves `stalled` after a link heals | 0 | Accepted, since buffered input does arrive. Any healed link qualifies, which is wider than needed. |
| `Stall` needs no name for a site that is cut off from its first tick | 2 | Accepted. `stable` still fails. It does not test whether the catalog entry had arrived. |
| `Stall` looks two samples ahead for a restart | | Accepted: it matches the sampler. |
| Checks end when `DROP QUERY` is sent | | Accepted. The stable rows are still compared, and the subscription must end. |
| A refused `max_delay` was raised to any offered value, in every simulation | | **Too loose, tightened.** A scenario for a 1 s bound could pass with a larger one. Only random simulations raise it, to 1.5 s at most. Six queries needed 1,010 to 1,040 ms. |
| A subscriber retries after `NOT_FOUND` | | Accepted. It shows that a subscription can be refused after `CREATE QUERY` has returned (seed 343). |
| Refusals of a closed sender's segments are ignored | | Accepted. Every resend is outstanding, and so is checked. |
| A corrupt record may reset a session; a machine without power retransmits nothing | | Accepted. The first applies only to a disk that the run corrupted. |
| Ten fault kinds, more templates, `start` and retention join the draw | | Stronger. Each older kind is rarer, and a seed no longer names its earlier schedule. |
| A paused site drains and disconnects first | | Accepted, with a gap: no random run has a connected source that sends only heartbeats. |

A count of 0 does not show that the product meets the stricter check: the exemptions were written for seeds that failed. The soak
figure in [simulation](../docs/simulation.md) was measured with them, so its `Freshness` count is a lower bound for today's check.

## Checkers of real clusters

| Change | Verdict |
|---|---|
| `TimingChecker.findRecoveryTime` admits `stable` before the end of `KILL_ALL` | Accepted. It needs stable output over input sent after the fault began, and a new check rejects every `stable` status with an old frontier. |
| A run waits 90 s, not 30 s, for a correction | As strict. The bounds are still 15 s and 30 s, and the wait only delays the next fault. |
| Checks are incremental | As strict, with the same exemptions. |
| A partial split counts as reachable; `stalled` fails with reachable input; totals cover four columns | Stricter. |
| Sky Watch counted an on-time row with wrong values, but passed | **Too loose, tightened.** The reason given covers only `transient_alert`. Such a row of another family now breaks a promise. No run was repeated: of ten earlier reports, the eight with such rows had failed anyway. |
| Sky Watch runs DuckDB only if the other gates pass | As strict. |

These older gaps remained. The first two have been [closed](overload-scenarios.md#inexact-rows-in-an-overload) since.

- Sky Watch reports `healthy_tentative_span_count` with a goal of 0, but passes with any value. Promise 1 excludes tentative output from jitter.
- During `KILL_ALL`, the history checker accepts `tentative` where promise 5 says `stalled`.
- It looks for needless tentative output before the first fault and during faults, but not between them.

## Tests

| Change | Verdict |
|---|---|
| `RegionLifecycleTest` restarts an emptied voter before it erases a replica | Accepted, because the audit query needs a catalog majority. Promise 4 needs none, so `recordSurvivesTheLossOfTheCatalogMajority` **restores the earlier schedule** and reads the record directly. It passes. No command recovers the catalog from that state. |
| `QueryVerifier` skips one comparison for sessions, clusters, `THROTTLE`, `LAG` and `ROWS` | Accepted. Their documented definition includes the start. The comparisons between plans and with a longer lookback remain. |
| `QueryLifecycleTest` cuts the reference input for three templates | Accepted. It states that definition without the engine's start logic, and older templates are unchanged. |
| `RandomQueryTest` retries against DuckDB without its optimizer | Accepted, as the result must then equal that one. **Now limited** to 1 in 1,000 queries. |
| It admits 1% of refusals | Stricter: there was no limit. The rate is 0.33%. Nothing checks that a join refused as unsatisfiable is empty. |
| `OperatorScalingTest` shrinks a cluster's tolerance with the density | Accepted. With a fixed tolerance the open clusters themselves grow faster than the input. That case is now untested. |
| The fuzzer admits 128 MiB per input | Accepted for batches, which expand to 96 MiB at the codec's limit. A node with 256 MiB survived three successive segments of 4 million equal rows; concurrent ones were not tried. **Tightened** to 4 MiB for statements and record files. |
| `QueryPlacerTest` bounds the highest load at 92 for a mean of 56, instead of the spread at 8 | Weaker, by a design change that trades balance for fewer connections. No promise depends on it. |
| `KafkaCommandsTest` admits two histories of a corrected alert | Accepted: both are legal. It no longer checks the order between alerts. |
| `ArchitectureTest` lets `cli` use `simulation` | Accepted for the `soak` command. |
| `OperatorHarness` both forks and restores; `IngestDurabilityTest` adds old disks | Stricter. |
| The other tests | New signatures, new cases, and errors of SQL that is now supported. |

## Changes since the first release

A model that wrote none of them read the changes from b29907f to 4876666 in the existing tests, the simulation's invariants and
histories, and the gates of Sky Watch. It did not read the new faults' injectors, or the fixtures that only start processes.

| Change | Verdict |
|---|---|
| `RetentionTest.ingestLogsStopGrowing` left out the table of versions | **Weaker, replaced.** That table's log had no bound left. The old bound on the total was wrong, though: restored, it passed at 4876666 and failed at a30583e (98, limit 90). Sampled every 2 s, trimmed logs oscillate between 45 and 65 chunks with no trend, and the versions grow linearly to 36. So it hid no defect. The test now limits the peak of trimmed logs to 9/8 of the first minute's, and the versions to linear growth. |
| `SourceHistory` counts `TRIMMED` as committed | **Too loose, tightened.** It passed for any segment, even with no retention. It is now a refusal unless the segment begins before the retention. `NoLoss` still compares such rows. |
| The voter's frame rate is the mean of six measurements | **Weaker, tightened.** Load that ended in the first measurement counted for a sixth. The highest measurement now has the 5% limit too. The noise is real: 41.5 to 43.4 frames/s when healthy, and up to 44.9 afterwards. |
| `LiveInputTest` sets `max_clock_skew = '2h'` | As strict. Its set-up declares a boundary an hour ahead, and no assertion changed. `CookbookTest` moved its dates a year back for the same reason. |
| The Sky Watch oracle runs in slices | As strict. The slices cover all times, and the compared result is not sliced, so a short margin can only fail the gate. `DuckDbOracleTest` does not exercise the margins of `rfi_veto` and `counterpart`. |
| Sky Watch excuses late and inexact rows of an overloaded query | Applied only to the new `cpu-throttle` and `hot-key`, until 5 s after the fault. **Too loose for inexact rows, and removed for them:** it passed any tentative value, and had been added after a failing run. |
| `RandomSimulationTest` and `RandomReplacementTest` draw from `FaultKind.BASIC` | As strict: these are the earlier kinds. Since 8436e7e, further seeds draw every kind. |
| Violations have a severity; `Correction` skips open spans of an unfinished record | As strict. Each severity fails `verify()`, and `StableOutput` reports that record. A run that needs over 60 s to complete still fails. |
| `ClusterSampler` and `Reachability` know silent sources, clocks, hung and damaged disks | They add exemptions only during the new faults. |
| `LanePromotionTest` expects a pane to be confirmed if its rows commit | A changed design. The stable count is still asserted, and other rows confirm nothing. |
| `SegmentAdmissionTest`, `AlertStoreTest`, `NettyEventLoopTest`, `DeploymentTest` | Stricter: one more abandoned span, a truncated synced file is refused, an exception stops the loop, and the secret changes. |
| `RequestParserTest` admits 50,000 segments; the fuzzer tries offsets up to 72 | Follow the documented limit and the longer header. |
| `Progress.TIMEOUT_NANOS` rose from 60 to 360 s in 3026086 | **Too loose.** A standstill of 1 to 6 minutes counted as lateness, which `AllFaultsSimulationTest` ignores. It is now a *long stall*, which that test rejects. At first it was timed only while the run waited for one subscriber, which missed standstills. `LongStall` now computes it from the receipts of every subscription; three cases of `InvariantTest` failed before that. |
| The other tests | New signatures and new cases. |

## Changes of the rule "being late never creates work"

A model that wrote none of them read the changes from 99a809e to 52c1ada in the existing tests, invariants, planted bugs and gates.

| Change | Verdict |
|---|---|
| `IngestCommitPathTest` admits 4.3 transmissions, not 3.3 | A changed design: the source sends to both home members. The slack is still 0.3. |
| `PartialInputTest` expects only a prefix of the abandoned spans right after `PAUSE` | As strict. The exact list is asserted once the output is stable. |
| `DamagedOfferTest` adds offers until one is on disk | As strict. Offers now wait in memory, and it still asserts that a file was corrupted. |
| `CookbookTest` expects 6 stages, not 8 | As strict: it is the exact plan after forks are fused. |
| `FeedReceiverTest` counts active replicas instead of sessions | As strict. A standby has a session but sends no segments. |
| `RedoRoleTest` passes `true` for the new parameter | As strict. The other value had no test, and now has one. |
| `LagProbeTest` and `HealingWaitTest` are deleted | Their classes are. `FeedReceiverTest` covers busy replicas. Nothing covered inputs that return together; `FragmentTest` now does. |
| The tests of bridges are deleted. `Freshness` requires no row that combines the input of replicas that no path of nodes joins | Weaker, as promise 1 now is. The rows of each replica are required, and `TentativeReplacement` is new. |
| `Stall` checks each version of a tentative event | As strict for an event with one version. |
| `RelayTest` waits for messages instead of a second session | Stricter, with the same timeouts. |
| A random `CRASH` loses queued writes; `LongStall` reads every receipt | Stricter. |
| `OverloadSimulationTest` runs seed 12, not 3 | A new model, so the number names another run. The four earlier budgets are asserted, and seed 3 meets them too. **Two new budgets are exempt:** `SPAN_COMPUTATIONS` in the burst (seed 3 has 4, limit 3) and `SOURCE_RATE` at 150% (1.00, limit 0.73). Both are open defects. |
| From 71% to 90%, an overload must only end, within twice its bound or 30 s more | **Weaker:** all four budgets applied up to 90%. Accepted, since the budgets are promised up to 70%. |
| From 71% to 90%, a long stall passes (3689396) | **Weaker, not restored.** The run must still recover in time, but nothing else there limits a standstill of the stable frontier. |
| Planted bugs of the soak use ranges of seeds with one fault kind | As strict. `soak-finds-lane-that-forgets-absent-input` kept its single seed and **escaped**; it has new seeds. |
| Sky Watch excuses inexact rows of an overloaded query again | Accepted, since `TentativeRowChecker` now checks their values. It does not for `transient_alert`. |
| The other tests | New signatures and new cases. |

The same reading of the dataflow found two defects. Neither gave a wrong row.

| Defect | Test, and how it failed |
|---|---|
| While no scan replica could deliver, only the first was fetched from. A consumer stalled for good if another had refused once, or had failed with more output. | `StandbyFetchTest`: in three cases the stable frontier stayed at 0, and in one the loss of the input was never reported. |
| The drain of a dropped query never ended if no replica could reach its end, so its input was never trimmed. | `DrainEndTest`: the entry remained after 120 s. |

A drain can still last until `PURGE` if an earlier stage has failed on every replica and no replica of the record has reached the end.
`DroppedRecordTest` and `UncopiedHistoryTest` each fail with their fix reverted; both reverts are planted bugs.

## Changes of the proofs of continuity and of the heads

A model that wrote none of these changes read every modified or deleted test, invariant and planted bug from 8c515bd9 to 77f02a64.
It ran only the dropped cases of `RestoredClusterTest` and the tests that it then tightened, which another author was asked to check.
Every planted edit still matches its file once. That they are caught is their authors' report.

### Weaker

| Change | Verdict |
|---|---|
| `RestoredClusterTest` fills a block from two rotated files in one command, not in one command each | **Hid a regression.** In either order both commands exited with 0, and the stable record had 6 of 7 rows. Fixed in 77f02a64: each file alone now fails and leaves the hole. Without markers, `--resume` still skips such an overlap. |
| `AgentFaultTest` accepts a required row in a gap file, and waits for committed input instead of stable output | Stricter about losses: every row must be stored or in a named span. Nothing bounded the holes; rows after the last fault must now be in the record. Stable output is still checked only at the end. It truncates no unread file, since that loses rows (N427, an expected failure). |
| `RowAudit` no longer demands that some row is required | **Restored.** |
| `UdpListenerTest` ends at a fake sink; `SourceOutageTest` kills an agent that may have read nothing; the tests of a rewrite during a wait, an editor's backup and a fatal late row beside a hole are deleted | **Restored**, except the rewrite during a wait. A reset connection covers the path from a loss to a bad row. The late row found a bug: a backfill with `--close` replaced held rows. |
| Directed tests with one fragment now run on heads, and seven planted bugs moved with them | As strict for heads. **`ScanInput`, `SUnion`, `lane.Lane` and `ScanRecomputation` still serve queries of several fragments**, and nothing shows that a test catches those bugs there. Open. |
| The lifecycle workload has three new actions | Stricter, but its pinned seeds name other runs. N5, N6 and N225 also have directed tests. **N504 has none**, and two planted bugs may escape. Open. |
| `queryOnSlowCoresIsNotStalled` tolerates `SPAN_COMPUTATIONS` | **Hid a regression:** the seed now computes a span 4 times, with a limit of 3. It is now a separate expected failure of N460. |
| K33's only expected failure passes on a head | **Restored** with `parallelism = 2`, where a row is 1.3 s late. |
| The new expected failures of `StormTest` and `InvariantTest` accepted any violation | **Narrowed** to one severity. |
| `ReleasedDataTest` closed every stream, which abandons any hole | **Narrowed** to the streams without a spool or stored boundary. The records are still exact. |
| `QueryDriver` accepts a gap from the input that was acknowledged at a drop; `LateStatementTest` expects 2 rows | Accepted for N815. No delivered row may be in the gap. |
| `UpgradedAgentTest`, `RepeatedRejectionTest` and a running agent after a restore need `--resume`; `RestoredPauseTest` repeats its pause | Accepted. A stop or a hole replaces a guess, and committed rows are unchanged. |
| `ClockSkew` accepts the start of N224. The tests of K18, K29, N37, N121, N224 and N247 assert the present behaviour | Accepted as documented limits. They are not fixes. |
| `staged` chains stay in their `regions` | Accepted, but four classes of tests may cross fewer regions. |
| `VersionedTableDiskTest` bounds the spool of a staged join | As strict there. It does not bound a head's spill file. |

### As strict

| Old tests | Replacement |
|---|---|
| Guessed rotations (N427, N651), `SuccessorDetectorTest`, recreated and trimmed topics, growing files | The exact hole, the record after it is filled, and `FollowedFileTest`. |
| K6, K30, N119, N276, `PipeLineStreamTest` | The stop or refusal, each option's outcome, the bad-rows file, and `ByteSpoolTest`. |
| The message "an earlier run has rejected"; "rows read" in an outage | The record or the captured bytes. `DigestSetTest` went with its class. |
| K5, K7, N162 | The refusal or the reported damage, and the whole data afterwards. |
| N542, N701, N702, `KafkaPublisherTest` | The exact delivered end under three faults, and typed errors end to end. The durable frontier introduces N830, a new expected failure. |
| N446 and N654 by seed | Directed tests. |
| K14, N246, N560, `SuccessorStreamTest`, `StreamAdministrationTest`, `UpgradedMembershipTest`, `DelayedScriptTest` | The prescribed refusal, fence or start, with the earlier assertions about rows. |
| N240, `PauseGuardTest` | `HttpApiTest`, for a delay anywhere. A delayed `ALTER STREAM` is covered by neither. |
| K15, bounded alert state, `UnstartableCommandTest`, a failed record in Python | No forgotten id, no lost trigger, and an error instead of a warning. Subscribers agree on `row_id`, not on `id`. |
| `SessionAuthenticationTest` | The target refuses the claim that the relay used to rewrite. |
| `QueryPlacerTest`, `PlanShapeTest`, `ForkPlanTest` | The exact new placement and plans. |
| `TentativeRows`, `SubsetOracle`, `RecordOracle`, `RecordChecker` and their tests | Stricter. `ExactLabels` applies only to one fragment. |
| `QueryStatusTest`, `ResumedSiteLabelTest`, `StalledDiskTest`, `DamagedTailTest`, an eviction in `FailureAfterRestartTest` | Other queries or slower steps restore the trigger. N445 with a partitioned `TUMBLE` is reported as a safety violation, and is not pinned. |
| `BufferMemoryTest` | The limit and the input both shrink by a third. |
| The other tests | New options, signatures and cases. |

## Later changes

| Change | Check by a model that did not write it |
|---|---|
| b295db9d pins K33, N460 and N831, and restricts expected failures to one severity | Stricter. |
| `CookbookTest` closes the stream of versions | The same records are required. It follows from N808's rule, which has an upgrade step. |
| 2de62a48 marks two overload cases as N460, and unmarks four that pass | **Weaker.** Both marked cases passed at 8c515bd9. Seed 3 with a burst has left the test that requires every budget. The four unmarked cases show no fix. |
| `test_released_data.py` abandons the hole of a stream without stored boundaries | The same assertion about alerts. Its expected ids come from the record, so only `ReleasedDataTest` would show lost rows. |

## From 69446088 to fb1c5a17

Checked by a model that wrote none of these changes.

| Change | Verdict |
|---|---|
| `ExactLabels` accepted any site without spans; no test bounded a stage's spool; N443 and the rest of N202 had no row | Were weaker. Restored; see N840 and N841. |
| e70b55ae lists the failing checks of `OverloadSimulationTest` (N842) | **Weaker.** Eleven checks of six schedules had to pass, and may now fail by any amount. They include heap growth at seed 9 and 90%, which N842's row omits. Seeds 3 and 51 now require every budget, and each list is exact. |
| `ChunkRunner` records no step for a chunk that continues a scan step | **Weaker.** The cost model and the count of computations miss it. |
| Deleted tests of replica ranking (K12) | **Weaker** for several stages: only random seeds check that the replica with more input is used. |
| K33, N816, N841, N880, N890 | No test shows them. N833 was closed by benchmark runs, and has no test either. |
| `MeteredLoop` charges a step to its worker, and has no pacer | It follows the product. The total CPU time is the same. |
| The eviction in `FailureAfterRestartTest`; `RedoFailoverTest`; `QueryStatusTest` | Other timing or nodes restore the trigger. The assertions are the same. |
| A replacement after a reboot (N830); `--resume` (N861) | A refusal, and the same records. `AgentRestartTest` now requires exit code 1 although its record is complete. |
| `TentativeRows`, `StableOutput`, references without sharing, `RestartVerifier` | Stricter. |
| Planted bugs | Each of the ten ported ones fails its test. |
| Other edits and deletions | As strict, or deleted with their classes. |
| The counterexamples of N427 and N860 | Both hold. Stopping is possible for N427 at each rotation, and for N860 without admin tokens; not doing so is a choice. |

## From 322e186d to a15aac9a

Checked by a model that wrote none of these changes. It read every changed line of an existing test, invariant or checker. It ran `StallTest`, `ClusterSamplerTest` and
the tests that it changed, but not `OverloadSimulationTest` or the planted bugs. Nobody else has checked its own changes.
This section partly describes tests of features that main [no longer has](recovered-work.md).

### Weaker

| Change | Verdict |
|---|---|
| `Stall` counts input that a source sent in a split as arriving at healing (N933) | **Weaker by one tick of supply per split and source, and accepted.** That input does arrive, and the bound then starts again. It never applies to a killed source. It also applies to a paused one, which cannot send, and that is wider than needed. The names of missing input are checked as before. |
| `ClusterSampler` counts the first restart after damage as the loss of the disk (N933) | **Weaker, and accepted.** It happens once per disk, and lasts until 5 s without a fault. It is wider than needed: it also applies if the damaged file was repaired or deleted before. |
| `sendsABoundedWindowToAMemberThatDoesNotSync` admits 68 MiB, not 36 | The product's window doubled, and the slack is still 4 MiB. But with its heap of 256 MiB, a quarter of the heap equals the cap, so either bound could have been deleted. **Restored:** 128 MiB of heap must give 28 to 36 MiB, and 1 GiB 60 to 68. |
| `DelayedScriptTest` starts with the newer SQL | With an unchanged replacement as a no-op, no delayed script met a later one that created a version. **Restored** as a third case. |
| `clusterFailsOnlyTheChecksOfKnownIssues` is deleted | Its seven schedules now require every budget, which is stricter. No budget, seed or cost model changed. **But N460, N461 and N842 are open and have no expected failure left.** The seeds 101, 107 and 118 of `soak` still show them, which their rows now say. They are not pinned. |
| Lifecycle seeds with remainder 1 modulo 3 change schemas | Stricter, but those seeds name other runs. The two pinned seeds are not among them. 4 of the 11 seeds of `unopened-copy-counts-as-absent` and 5 of the 15 of `outdated-history-answer` are; **whether those bugs are still caught was not run.** |
| `RecordOracle` lets a replacement of reference rows be the statement between two versions | It admits more only in runs with that new statement, which creates a version. A refused one does not count. `GenerationOracle` admits a generation at any time once its request has timed out. |
| `rebootOfAllNodesNeedsNoRelease` now requires a release | A changed design that costs availability. Reboots that one voter outlives, and restarts of all processes, must still need none. |

### As strict

| Change | Verdict |
|---|---|
| The other tests that replace a query with an equal one now change an option | The same assertions, and each replacement differs from its predecessor. `HttpApiTest` covers the delayed statement after a no-op. |
| `Placement.fromStatus` reads the assigned nodes | As strict for a complete status. A fragment without an answer used to vanish from the requirement, and a replica without one excused its region. It does not check that the replicas run; the subscriptions do. |
| `AgentFaultTest` truncates unread files; `BufferMemoryTest` collects garbage; the former expected failures of N427, N860 and N920 must pass | Stricter. |
| `ParquetInputTest` and `InputReaderTest` refuse a map and an array of arrays | The former inputs are now read. |
| The other tests | New signatures, fields, paths and cases. |

### The two remaining losses

Of the ids that were to be fixed by stopping, only N427 is listed. N860 is what remains of N801.

| Id | Verdict |
|---|---|
| N427 | **The counterexamples hold.** Repeated with inotify at sizes 0 and 5, both histories gave one `IN_MODIFY`. Stopping would mean stopping at every append. **The row understated the loss:** after the first record, a rewrite that opens the file and keeps the seen bytes is missed too, as a run of `RotationWatcher` showed. Its events are those of two appends with an open each, so the argument extends to it, and the row now says so. An empty first file without inotify has no counterexample: the agent could stop there. |
| N860, the remedy | Holds: a power loss and a boot from snapshots leave equal states. |
| N860, stopping for an admin token | **Holds only if a request must be able to end the stop.** A stop that only a change of the nodes' files ends is possible, and is rejected for its cost. N801's remedy also exempts admin tokens. |
| N860, stopping for another token | **No strict counterexample.** Its file concedes that stopping is possible. It would give up freshness in a split with a reboot, and a cut-off node would still miss other revocations. So accepting the token after 10 s is a choice between two promises. It needs no split: voters that boot over 10 s later have the same effect. |

### Two changes of the product

| Change | Verdict |
|---|---|
| N960, `ReplayScheduler.startJobs` | It terminates. An iteration either adds to at most 9 running jobs, or gives a waiting reader a job that no iteration can end. The ended job is next for no waiting reader, so it creates no further such reader. 20,000 random reads, cancellations and reopenings started at most 9 tasks at one instant; with the fix reverted, they and `ReplaySchedulerTest` fail. |
| Starvation there | By reading, none is permanent. Waiting readers come first, the earliest span first, and earlier readers advance toward later ones. A later reader can wait for the whole backlog of nine earlier groups. A reader that is busy with a slice can lose its job once per tick, and repeats that warm-up. |
| An overflowing sum in an omissible group counts no error | It cannot change stable output: the sum is NULL, `HAVING` rejects the group, and the count is only reported. **The same joint windows could fail a query in a replay but not live,** by the size limit of an array: [N1050](bugs/N1050-array-of-an-omissible-group.md), now fixed. Groups that a scan omits by their row count were not examined. |

## A race in `RestoredClusterTest`

`theBlockOfARotationIsFilledByBothFiles` killed its agent as soon as the record had the rows. In one run the agent had not stored the acknowledgement, so the next command resent
the block and filled the hole that the test expects. The test now also waits for the agent's acknowledgement, as `ingestAndRestore` does. Its assertions are unchanged.
A tester, a model, read the change and accepts it: the wait only establishes the test's premise, that the restore loses acknowledged rows, and weakens no assertion.

## The expected failure of N2947

`StateEstimateTest.aggregationFailsBeforeItAllocatesBeyondItsQuota` read the state's estimate after the failure. That now omits the table which has thrown, so it would pass whatever was allocated.
The test of the same name in `TableResizeTest` measures the bytes that the thread allocates, for five aggregations. All five fail without the fix.

## From 322e186d to 91b677f6

Checked by a model that wrote none of these changes. It read the changed and deleted lines of the tests, invariants and checkers of 322e186d and 1b0787af.
It ran `AgentFaultTest`, `ReleasedDataTest`, `RestoreHoldTest` and `TentativeHistoryTest`, but no overload or lifecycle seed and no planted bug. Nobody else has checked its three restorations.

### Weaker

| Change | Verdict |
|---|---|
| `AgentFaultScenario` accepts an agent that stops with "Connection reset" | Only `TlsSender` resets a connection, but every input accepted the error, and a replayable one then skipped bad rows. **Restored** for the other inputs. |
| `temporalJoinGetsNewVersionsWhileTheyLag` runs for 30 s, not 65 | Versions that stopped arriving after 11 s passed. **Restored.** |
| `RestoreHoldTest` compares a token's hash instead of its role | **Restored:** it compares both. |
| `RequestMemoryTest.queriesAndViewsBeyondTheLimitsAreRefused` has a timeout of 900 s, not 180 | **Weaker, and accepted.** Its assertions are the same, and none is about time. The author's times show no slowdown since 322e186d, but a sixfold one would now pass. The loop that 5,000 idle queries saturate is not fixed. |
| `ReleasedDataTest` accepts 0 recovered segments if the spool has a capture | **Weaker for the new archive of 322e186d, and accepted.** The three older ones have no capture. The records must still equal the offline results, so a lost segment fails. One run counted 1 segment; the stated race was not reproduced. |
| `RetentionTest`, `QueryReplacementTest` and `QueryIdentityTest` wait 60 s longer for trimming | **Weaker by 60 s, and accepted.** The former bounds required N2041, and the addition is exactly one lease. |
| `raisedReadLimitAppliesToOneConnectionAndIsNeverLowered` and a case of `SessionMessengerTest` replace the read-limit test of 1b0787af | **Weaker, and accepted.** They check the exact limits, but no test shows that one poll reads more. That depended on the kernel's receive buffer (U45). |
| `Stall` and `ClusterSampler` (N933) | **Weaker,** as the section on a15aac9a says. Both exemptions are still wider than needed. |
| The expected failures of N460 and N461 | Seeds 101 and 107 now require every budget, which is stricter. **Seed 115 has one marker for both bugs,** so it stays an expected failure if one is fixed. Any other failed check fails it. |

### As strict

| Change | Verdict |
|---|---|
| `OverloadSimulationTest` | Stricter: its seven schedules with listed failures require every budget. No budget or cost model changed. |
| `QueryDriver` waits until a gap with retained input is filled | Stricter: such a gap used to be accepted. The earlier checks apply to the last read, so they no longer see a gap that closes during the wait. |
| `--from=boundary` in `SpooledRowsTest`, `AgentRestartTest` and `generate.py`; a last marker in `RestoredClusterTest` | The same assertions. The former commands relied on a span without a proof (N2065, N2068), so users' equal commands change too. |
| `OutageTrackerTest`; `rollbackReportsThatAChangeStays` | They required U2 and U22. The new values are exact, and an error replaces the warning. |
| `LateStatementTest` and `erasedReplicaIsNoSurvivorWhileItsPeerIsSilent` set a trim limit | The same assertions. The first relied on N2005, and no longer reaches the limit through retention. |
| The cases of the hold after a reboot in `RestoreHoldTest` | Deleted with that hold (N2343). N860 has the expected failure of 322e186d again. |
| `test_rows_of_a_replacement_that_is_not_yet_stable_are_kept` | Its input has the new field `query_id`, and it must pass. |
| The rest of `AgentFaultTest`; `ListenCommandTest`, `PartitionReaderTest`; the former expected failures of N424, N920 and U16 | Stricter. |
| `BacklogTransferTest`, `BufferMemoryTest`, `Placement` | As in the section on a15aac9a. |
| The other tests and the test kit | New signatures, fields, query ids, ports and cases. The new simulated delays are 0 by default. |

## From 341cd51f to 50ada8d2

Checked by a model that wrote none of these changes. It read the changed and deleted lines of the tests, checkers, planted bugs and models.
It ran the tests that it changed and eight planted bugs, but no overload seed and no model. Every planted edit matches its file once. Nobody else has checked its restorations and new tests.

### Weaker

| Change | Verdict |
|---|---|
| `AgentFaultScenario` accepts an agent that stops with "is compacted" | Only one incident compacts a topic, but every scenario accepted the error. **Restored** for the others. |
| `FileVerifierTest` replaces the case of `BackupAttemptTest` with a previous backup | The former case refused a valid backup (N2545). But nothing showed any more that a backup gives its previous files to the verifier. **Restored:** the second backup must fail, or follow the repair. Without those files, it failed in 4 of 5 runs; the scrub can come first. |
| U28's test declares the restore and reboots | Stricter there, but the former case had no test left. **Restored** as a second test, which passes. |
| Overload seed 118 must meet `LIVE_WAN`, but may exceed `SPAN_COMPUTATIONS` (N460), which it had to meet. N842's expected failure moved to seed 114 | It could do so by any amount. **Narrowed** to 4 computations, so it is **weaker by one.** |
| `ByteSpoolTest` waits 1 s before a second writer completes a fragment | **Weaker, and accepted.** The former rule rejected valid rows (N2680). The time in which U15 joins two lines has grown from one look to 1 s. |
| `NodeProcess.waitUntilReady` repeats a call that gets `UNAVAILABLE` | **Weaker, and accepted.** A start is bounded by the test's timeout instead of 15 s. An exit or any other error still fails. |
| `Backup` changed, so the edit of `acknowledge-before-remote-fsync` matched nothing, which stops `plant_bugs.py` | **Restored.** The bug is caught. |
| Two tests of a pipe in `AgentHandoverTest` have a timeout of 180 s, not 60 | **Weaker, and accepted.** Each starts several agents, and no assertion is about time. |
| K24's expected failure required an append to return within 1 s. Its replacement requires an error | **Weaker, and accepted.** The event loop waits for 10 s, and the test's clock passes any timeout. Reads have a new expected failure. |
| `plant_bugs.py` skips a seed that also fails without the bug | **Weaker, and accepted.** A later seed must still fail only with the bug, and the skipped one is printed. The script no longer fails because of it. |
| `trim-ignores-consumers` names another test; `unopened-copy-counts-as-absent` has 30 seeds instead of 11 | **Accepted.** Both are caught. A cut-off region now suspends trimming, so the former test no longer reached the first. The seeds of the second shift with the schedule. |

### As strict

| Change | Verdict |
|---|---|
| `AgentFaultScenario` passes `--on-overlap=continue` only after the agent has asked for it | The same inputs get it. Rows of gap files must now be in named spans. A row may be both recorded and rejected only after the new incident that truncates a topic. CI runs no incident. |
| `AgentHandoverTest` reads two lines from the pipe | The first is the line feed that the agent now leaves. The hole must contain the lost row, and the rest of U12 has an expected failure. |
| N248's expected failure and its error test have a second stream | The case of one stream must now pass, with exact values. |
| `RowProgressTest` calls `creditParsedConnections` | Its bound is tighter. It does not show that the agent makes that call. |
| `backupThatHasTheFenceOfAStatementHasItsCatalogChange` logs its fence up to 5 times | The loop only establishes the premise. If no backup meets the fence, the statement never runs and the test fails. |
| `ScriptedCluster.releaseCluster` uses the issued token | The same assertions. Other tests show that the former token is refused. |
| `NodeProcess` logs only standard error | The JVM's own output goes there too, so it still finds an `OutOfMemoryError`. |
| `FileVerifierTest` expects the directory in the error, not the file | The error now also covers missing files. |
| The far writer of `test_faults.py` knows only the nodes of its region | The same assertions. Its retry could cross the split, which does not apply to HTTP clients. |
| `Workload.checkProgress` iterates by index | Stricter: it also waits for a query that is created meanwhile. |
| The ingest model has `HAS_FOUNDERS` | Every former case remains with 0. Four cases and a planted bug are new. |
| `DamagedSoleMemberTest`, `DistantHeadTest`, `PublishTimeoutTest`; the former expected failures of N817, N840, N2303, N2440, U48 and U54 | Stricter. |
| The other tests | New signatures, fields and cases. |

### The three restorations of the previous section

| Restoration | Verdict |
|---|---|
| "Connection reset" | Holds. Only `TlsSender` permits the error, and it no longer makes an agent skip bad rows. |
| The 65 s of `temporalJoinGetsNewVersionsWhileTheyLag` | Holds. With a lag of 5 s, versions that stop before second 45 now fail it. |
| The role and the hash in `RestoreHoldTest` | Holds. A second condition could weaken the assertions that no node accepts a token, but a node either returns that token's own principal or throws. |

### New tests

| Test | It fails if |
|---|---|
| `RecomputedRecordTest.recordOfClosedStreamsIsRecomputedAgainIfItsFinishedRepairIsLost` | N504's fix is reverted: the reader gets a gap. This is a planted bug. |
| `SiteAddedInSplitTest`, which checks every version, also the undone ones | A label has no `unknown_sites`: it then names only other sites, as in N723. This is a planted bug. N723's suspected cause, that `MissingInputs.merge` drops the field, fails no case, since the merged entry names the site. |
| `BufferMemoryTest.unreadRowsSpillUpToHalfTheSizeOfTheHeap` | The limit is four times as high: 882 KiB are spilled instead of at most 512. A head spills to direct memory now, so `VersionedTableDiskTest` has no such file to bound. |
| `test_released_data.py` compares the confirmed alerts with the archive's input | One bright row is removed from the remaining input. |

### Changes after 5215d498

Testers who did not write them, all models, compared each changed test with its former version. The changes that are not listed are as strict or stricter.

| Change | Verdict |
|---|---|
| `AgentRestartTest.aFileThatOverlapsItsPredecessorCanBeRepeated` no longer checked the outcome of the command | **Restored.** It permits success, or exactly the error of N861. |
| `AgentHandoverTest.assertTakenLineLeavesGap` skips bad rows | **Restored** by `theGapOfTakenLinesSurvivesAnAgentThatStopsAtTheLoss`. |
| `KafkaLossTest.theTimeWithoutAnAgentCountsAsAnOutage` replaces a test that killed the agent during an outage | **Restored** by `anAgentThatIsKilledDuringAnOutageWaitsForTheProducers`. Its outage lasts 45 s, since the wait now follows from that length instead of the boundary's age. |
| N2602's test has `--from=boundary --on-overlap=continue` | It checks the record, which is stricter. **Restored** by `anUnchangedCommandThatBeginsWithAnotherStreamParsesTheCapture`. |
| The random replay of `PartitionReaderTest` | The same assertion. **Restored:** `everyRowOfALongBacklogIsAcknowledgedOnceInSpiteOfCrashesInEitherPass` crashes in the second read too. |
| The expected failures of N2364 and N2981 | Each has the case that remains. The former case of N2364 is a normal test, which also counts the records. |
| N259's expected failure is replaced by `UncommittedRestartTest.repeatedInputGivesTentativeRowsWithoutAPrimary` | The former required an admission without a primary, which is unsafe. The latter checks the rows, with one stream and without a split. |
| `RestoredEarlyLogTest.restoredMemberRepairsTheReplacedChunksOfTheOthers` has lost its case `OTHER_ROWS` | **Weaker, and accepted** by a tester, a model: an automatic repair became an error. It required that the chunk with more rows wins, which is wrong when that is the replaced one, and the files do not tell. `onlyTheEntryOnWhichRestoredMembersDisagreeIsAnError` requires an error for that entry, and all other rows. |
| U7's expected failure moved from `ChunkVersionTest` to `RestoredEarlyLogTest` | The hard case remains an expected failure. |

### The checks that 322e186d had weakened or lacked

| Id | Check | State |
|---|---|---|
| W1 | Eleven overload checks could fail by any amount | Restored. |
| W2 | Six expected failures were inverted or deleted | K29 is fixed, and N37 has U2's expected failure. K18, N121, N224 and N247 are conditions: each waits or refuses where continuing needs a guess, follows an operator's explicit order, or lies outside the fault model. Each file has the counterexample, and the manual states it once. |
| W3 | The soak's figure was that of the former runtime | Replaced. |
| W4 | `AgentFaultTest` avoided or accepted failures | Restored, **except** that a required row may be in a gap file. |
| W5 | Bugs without a test; no test of a real heap | Replaced by directed tests and `HeapAccountingTest`. **Open** for N880. |
| W6 | Seeds were unpinned without a diagnosis; N723 had no test | Replaced by directed tests. **Open** for N831, whose cause is unknown. |
| W7 | N504 had no test, and two planted bugs might escape | Replaced. Both planted bugs are caught. |
| W8 | Only random seeds checked that the replica with more input is used | Replaced by a case of `IncomparableVersionsTest`. |
| W9 | A continued scan step was not recorded | Restored for its time. The head's step counts its rows and its span. |
| W10 | `QueryDriver` accepted U9's gap; `AgentRestartTest` requires exit code 1 | The first is restored. The second is an expected failure of N861, and no test requires that exit code for a complete record. |
| W11 | Four gaps | The spill and the expected alerts are replaced, and the rewrite during a wait is restored. `MixedLineageTest` and `OneWaySplitTest` have cases whose chains cross regions. |
| W12 | The independent checks omitted faults and clients | **Open** as a check of the repository: the testers' scripts are not in it, and `backup` is not simulated. |
| W13 | Budgets from 71 to 90%, `transient_alert`, `Freshness`, untested limits | The pinned runs at 90% require every budget, and the tentative values are checked. [Most limits](limits-tested.md) have a test. **Open:** the 5 s after a restart, and the limits that it lists as untested. |

### A process that has just restarted

| Change | Reason | Review |
|---|---|---|
| `Stall` counts the input of a restarted process from the first sample after its start, instead of the second | It required `stalled` at a moment when new input had arrived ([N992](bugs/N992-wrong-state-in-overlapping-faults.md)). The process must run, reach the subscriber and be active at the next sample. No bound changed. | **Weaker by one sample, and accepted** by a tester, a model. It also covers a paused node or silent source whose link has just healed, for at most one tick. |

## From dfa33ca2 to 2bb9093c

Five testers, all models, compared the changed tests of fixes that they had not written with their former versions. The changes that neither this table nor an earlier one lists are as strict or stricter.

| Change | Verdict |
|---|---|
| The expected failure of N461 also permitted `SPAN_COMPUTATIONS`, which its seed meets | **Tightened.** It permits only the wrong status. |
| `OutageTrackerTest` expects the end of a suspension at 96 s, not 56 | Exact, but the wait is longer (N3225). That test is not in a release. |
| `RelaySearchTest` has three expected failures instead of 30 cases | It came with K28's fix, which was undone. The 13 cases that pass without it have no test. |
| The test of N3300 waits for a permanent gap on both replicas (3d14461f) | As strict. |
| `TakeoverDetectorTest.theTimeoutExceedsAFormerLimitOfTheBroker` permits 8 attempts instead of 4 | **Weaker.** A later tester found the other changes up to a60d0555 as strict. |
| `aNewGroupDoesNotWaitForTheAgeOfABoundaryThatFilesHaveSet` permits 120 s | New, and catches only the full wait. |

## Races in the tests of the agent

[N3541](bugs/N3541-rows-read-before-they-are-spooled.md) has the causes.

| Change | Reason | Review |
|---|---|---|
| `CommandProcess.sendSignal` waits until a STOP or KILL has taken effect | The agent could run on while a test changed its files | As strict, by a tester, a model |
| The expected failure of N3227 has 50 empty batches instead of 15 | Stalls of the agent could make it pass | Superseded by the normal test below |
| `AgentHandoverTest.theFirstRowsWaitUntilTheSpoolIsWritable` also waits for the spool | Its setup failed if the first report came earlier. No assertion changed. | As strict, by a tester, a model |
| `DeclaredStartTest` waits for an acknowledgement too | It read the holes before the commit | As strict, by a tester, a model |
| `RotationTest.aFileIsReadAgainAfterAKillAtItsConflict` requires the conflict and exit code 1 | It failed if a report named the boundary of the refused segment | The former assertion was wrong, and the exit code is stricter, by a tester, a model |

## Broker tests that depended on the machine's load

The fixer, a model, found these by reading. None had failed. A tester, a model, found the checks of the data unchanged, and the new class timeouts as strict. Three checks are **weaker**: `KafkaLossTest` no longer bounds its retries,
the slow transaction no longer bounds its aborts, and the refused timeout is checked at the producers instead of the coordinator.

| Test | Dependence | Replacement |
|---|---|---|
| `PublishTimeoutTest.twoPublishersRepair...` | It took two consumers with over 200 fetches each for a deadlock. Two publishers that wait for each other in turn, for 2 s each, have those too. | It counts the samples in which both fetch. The outcome and the record count are checked as before. |
| `PublishTimeoutTest.aTransactionThatNeedsLongerThanItsTimeoutIsCommitted` | It required exactly two aborts in one transaction, and waited for a state that a timeout could already have ended. | The producers' timeouts must begin with T, 2T and 4T. |
| `PublishTimeoutTest.aRefusedTimeoutIsLoweredAgain` | Any further timeout raised the final value. | The producers' timeouts must contain T, 2T, T. |
| `KafkaLossTest.aRunningAgentFollowsARestoreToAnEarlierLeaderEpoch` | Five retries counted as a hang, also those during three slow restarts of the broker. | A hang now fails at the test's timeout. |
| `PublishTimeoutTest`, `KafkaFollowerTest` | Their timeouts of 120 s and 180 s were only 1.5 and 2 times their longest tests on a busy machine. | 300 s, as in `KafkaLossTest`. They check no bound of the product. |

`KafkaLossTest.aCompactionThatWasRefusedWithoutItsPolicyLeavesAGap` expects the refusal at offset 0 instead of 1, since the compacted last record now counts as lost (N3280). Its gap is checked as before.

## Tests changed with the fix of N3600

| Change | Reason | Review |
|---|---|---|
| `OutageTrackerTest.theAgeOfTheBoundaryLimitsTheWaitForABacklogAfterARestart` is replaced by a test that the downtime does not raise the limit, and by an expected failure of U2 | It required the limit that [N3600](bugs/N3600-stale-rows-suspend-the-clock.md) is about | The former test required N3600, and its case is now an expected failure of U2, by a tester, a model |
| `OutageTrackerTest.theClockWaitsForTheWholeBacklogOfALongOutage` begins with a failed request | Without one, it described a stall of the agent. Its bounds are the same. | The same bounds, but a stalled agent is no longer covered, by a tester, a model |

## Tests changed with the fixes of N3161, N3227 and N3283

| Change | Reason | Review |
|---|---|---|
| `AgentRestartTest.theUncomparedRowsOfAKilledRunGoToTheRejectedFile` requires the commit only with `--resume`, and otherwise a conflict | It required the commit that N3161 is about. The checks of the file are the same. | The former test required the bug; the checks of the file are unchanged, by a tester, a model |
| `PausedAgentTest.theClockWaitsForABacklogThatBeginsWithEmptyBatches` is a normal test, with 10 empty batches and a pause of 8 s | 50 batches outlast the documented wait of four times the pause | **Easier** than 15 batches and 4 s, and accepted by a tester, a model: a60d0555 failed it in 3 of 3 runs |
| `ContinuityTest.anOlderRowOfAnotherStreamEndsTheGap`, an expected failure, is replaced by tests of the covered spans | It required that the row bound all unread rows, which would bring back N3221 | The former test was wrong, by a tester, a model |
| Both backlog tests of `PausedAgentTest` replace a trial that lacks rows if the sender has measured 1 s or more between two batches | The agent waits through 2 s of silence, and every TLS handshake needs the sender's thread, so no backlog can be written in advance. The workloads are the same, and only a trial with every row passes. | **Weaker**, by a tester, a model: the agent tolerates 2 s, and its own delays count too. A deterministic loss still fails. |

## Unknown sites, slow links and the drain

| Change | Reason | Review |
|---|---|---|
| `ExactLabels` also accepts the exact result without the sites that a version declares as unknown, and `TentativeRows` does not require their rows | They ignored `unknown_sites` ([N3212](bugs/N3212-tentative-result-differs-from-its-label.md)). The site must have been added during the run, and be newer than the label's membership version. | Accepted by a tester, a model. With two tables, they can excuse an added site that the replica knows. |
| `Stall` counts a source's input as arriving until the delay of its slow link has passed | It required `stalled` 1.2 s after new input had reached the nodes ([N992](bugs/N992-wrong-state-in-overlapping-faults.md)). No bound changed. | Accepted by a tester, a model |
| The planted bug `dropped-query-not-drained` runs a new case of `DroppedRecordTest`, with a retention of 5 s | Without a drain, the record is recomputed while its input is retained, so the former case passed. That case stays. | Stricter, and the bug is caught, by a tester, a model |
## Races in tests of real nodes

| Change | Reason | Review |
|---|---|---|
| `BackupAttemptTest.queryThatHasLostItsStateDoesNotReplaceItsBackup` waits for a checkpoint of every stage, and for every replica's failure | [N3560](bugs/N3560-backup-test-before-the-first-checkpoint.md) | As strict, by a tester, a model |
| `ExpensiveQueryTest` accepts a stall that names the ended source, and refuses stable output of the long step | [N3564](bugs/N3564-stall-with-two-causes.md) | **Weaker**, since no status need name the fragment, and accepted by a tester, a model: both causes are true |
| `HeapAccountingTest` waits for its 30 MiB of stable state, as for the other holders | [N3563](bugs/N3563-heap-test-reads-an-earlier-count.md) | Accepted by a tester, a model |
| `RequestMemoryTest` and `HeapAccountingTest` accept spaces before an event | [N3562](bugs/N3562-tests-miss-an-event-after-a-keepalive.md) | Accepted by a tester, a model |

## Since 811f8c43

The reviewer, a model that wrote none of these changes, compared every changed test, checker and oracle with its former version. The changes that are not listed are as strict or stricter.

| Change | Verdict |
|---|---|
| The overload case `8, 90, RESTART` is an expected failure of N4000 | **Weaker, not restored.** It records a regression: 295 s against a budget of 270 s, and 119 s at 811f8c43. It may miss that budget by any amount, but no other. |
| The cases of N842, N460 and N461 in `OverloadKnownIssuesTest` tolerate each other's checks | **Weaker, not restored.** The limits were changed to make the test pass: seed 114 now has a wrong status. Each case must still fail its own check. |
| `QuotaFixture`, `FailingQueryFixture` and `QueryFailureTest` keep all state on the heap. `HeapAccountingTest` has `MAX` over a minute instead of `LAG`, and `MemoryQuotaTest` joins a minute instead of an hour. | The same assertions, on **changed workloads**. **Restored** in `HeapAccountingTest`, which also has a `LAG` query whose state moves to disk. No test runs many such queries on a small heap. |
| K23's expected failure is replaced by `DiskStateTest.stateOfGrowingKeysExceedsTheMemoryQuota` | Stricter: the same input, no refusal, and the rows are checked. |
| `Stall` accepts output from the scans while the status names a fallback head | **Weaker**, since it trusts that status. `FallbackHeads` requires the head's output, but only in an intact region. |
| `UnknownInputTest` and `FreshnessCheckerTest` keep their former assertions with `fallback = 'off'` | As strict. The default has new assertions, and Sky Watch requires rows where it required none. |
| `ClusterSampler` counts syncs of 200 ms or more as a fault | Accepted. No default fault kind makes a disk that slow. The three new kinds are **not in the default soak**. |
| `ExactLabels` removes absent spans per stream instead of per site | Stricter. |
| Fifteen tests of replacement change `max_delay` by 1 ms or add a condition; tests of triggers pass `--from=beginning` | As strict. An unchanged replacement adds no version now, and a new trigger starts at the frontier. |
| `PublishTimeoutTest` publishes an initial state before its aborted transaction, and fails only the construction of producers | The same assertions. An aborted transaction before any state, and a consumer that cannot be constructed, are **not covered** by it. |
| `ValuesTest` and `ParquetInputTest` expect a refusal of a float beyond 2^24 as an integer; `AgentRestartTest` expects a refusal without `--on-overlap=repeat` | Accepted. The behaviour changed, and both outcomes are checked. |
| Six refusals of SQL are replaced by those of neighbouring forms; the limits of views and event streams are higher; `RecomputedRecordTest` no longer lists a deleted entry kind | As strict. |
| The correction bound in docs/guarantees.md adds 20 µs per row for a stage with state on disk, while its files fit the page cache | **A weaker promise** for existing queries whose large state now moves to disk. It states no bound beyond the page cache. |

| New test | Dependence on the host's load | Change |
|---|---|---|
| `TcpTransportTest.moveToAnIoThreadKeepsTheOrderOfFramesAndTheClose` | The server's move could follow the close | It waits for the move. |
| `SelectTest.explainAnalyzeListsTheCostOfEachReplica` | The priority is `low` on a saturated node | It accepts both values. |
| `AgentRestartTest.theNextRunWaitsForTheAnswerToASpooledComparison` | A new JVM and a node's restart within 60 s | The timeout is 180 s. |
| `ReleasedKafkaDataTest` | A tentative alert can precede stable ones of an earlier span | Its author removed the order of `initial` alerts. That of the confirmed ones is checked. |
| Tests of a column that is added during an ingest, in `SpooledRowsTest` and `KafkaInputTest` | The agent keeps its definition if a description takes over 3 s (N4500) | None. They passed on three cores beside nine busy loops. |
