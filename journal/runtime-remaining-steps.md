# What remains of the runtime's replacement

[Heads](heads.md) run the queries of one fragment. [N833](bugs/N833-heads-do-not-recover-from-a-storm.md) comes before these steps. None of them is built.

## Lanes across stages

1. **Start from the [model](later-stages-model.md).** Check that it covers snapshots (lookback over 15 s), the history lane, promotion of a confirmed lane, and the stable lane's skip and warm-up after a confirmation.
2. **Emit the lane messages.** Each has one call site: Fork = `LaneStates.tryFork` and `trySnapshot` (`Fork` has start, outputFrom, startsEmpty; a snapshot is a lane that never steps, but it now reuses its parent's number, so give it its own); Step = `LaneDriver.onChunk` (absent spans: `Lane.stepAbsences`); Confirm = `OutputConfirmer.tryResolveNextSpan` (say whether it promotes the lane); Discard = `LaneStates.onDiscard`; Status = `Head.poll`/`getStatus`. Put a `LaneOutput` interface there; today's behaviour (`TentativePublisher`, `StageOutput`) becomes the last stage's implementation. LaneId = fragment, node, an incarnation per `Head`, `Lane.getNumber`. Stream indexes in messages must be (scan, index in TableEntry.streams), not `StreamIndex` positions, which change with the membership.
3. **Lookback of the chain.** `LaneSet` gets `HeadProgram.getMaxLookback()`; pass the sum along the longest path. A warm-up step has no output now (`LaneStep.isWarmUp`); it must emit from outputFrom minus the later stages' lookback. `AbsenceLabeler` moves to the last stage and needs only `StreamSpans` and a `StreamIndex`. Confirmation needs the chain's lookback too (`ProvenanceLog`).
4. **Generalize `Head`.** It assumes stage 0, partition 0, all scans as its ports, and `getBroadcaster(0)`. `ScanInputs` already takes any list of scans: give it all scans of the query (that replaces `QueryProgress`), and have `LaneOperators.computeChunk` return the output of scans that other fragments consume, hash-partitioned by `EncodedBucket.encode`. Deadline: the smallest of the stages that read a scan.
5. **Follower runtime** (second `StageRuntime`): a map LaneId -> pipeline, stable feed input by fetch. It can reuse `StepExecutor`, `LaneStep`, `LaneState` and `HeadTicker` once `LaneOperators` has a variant without scans.
6. **Subscriber:** Status message and one timeout (fixes N446); compare labels by stream, not by site (two lanes that lack different streams of one site now have equal labels); drop `isRevision`, weights and `findLastOrigin`. `LiveBroadcaster` is FIFO: send the foremost lane before trailing and stable versions (soak seed 1033, 2 KiB credit).
7. **One replay for both chains** is not built (`Head.findCopySource` returns null). `adoptState` already keeps the tentative lanes. It needs a peer report (frontier, blocked) and the states CURRENT..INSTALLING.
8. **Delete** the predicate in `FragmentHost.startNextReplica` and the old runtime. The head uses these survivors of `dataflow.lane`, so move them: FragmentProgram (drop lineageRole), Bucket, EncodedBucket (drop lineage, overwritesSpan), LaneMemory (drop isScan, failFragment), StepResources (drop ReplayGate), WorkerSlots, WorkMeter, StepCostEstimator, WakeupTimer; and `scan.ScanErrors` (reduce to a count per query). The planted bugs that edit lane/Lane, StageInputs, ChannelFactory, ScanHost and FragmentRun must be ported then.
9. **Checks.** `Invariant.ALL` applies `ExactLabels` and the strict rule for absent fragments only to plans of one fragment. Apply them to all.

## Input

- Queries share a fetch only while their cursors lie within the buffer (heap/12). Replays that drift apart each fetch the node's whole union selection; replay jobs are the fix. Members decode the log once per fetching node.
- Members select and encode live rows on the event loop, once per distinct selection (3 to 9% of a busy node). The main member is chosen without regard to its load.
- Sources with different boundaries cost one message each, and work quadratic in their number per partition (journal/input-protocol.md).
- After a long split a member still announces its last 5 s as live, so heads fork and fetch for them at healing. StormTest's paused regions seem to need that.
- Offers that overflowed to disk, and spilled rows, are read on the event loop.
- `Selection.streams` is unused by the protocol (readers filter streams themselves) and can be deleted. `input.wire.BitSets` and `head.StreamSets` overlap; merge them.
- `status` does not show a selection's bytes; only the node metrics do.
- When the old scans go: delete `PartitionView.Listener`, `read`, `readBacklog`, `listFrontiers`, `getFenceTime`, `FrontierCache`. Nothing in the input package calls `setBacklogPostponed`.
- The Spin model has one span; two did not finish in 60 s.

## Placement

- Stored placements are never regrouped, so an upgraded Sky Watch cluster would send about 167 MB/s of input instead of 48.
- The round trip of a lane request is not in `DelayBudget`.
