package org.australis.dataflow;

import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.exchange.BacklogSender;
import org.australis.dataflow.exchange.FeedCursor;
import org.australis.dataflow.exchange.LiveBroadcaster;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.feed.StopReason;
import org.australis.dataflow.stage.StableState;
import org.australis.dataflow.stage.StageOutput;
import org.australis.dataflow.stage.StageRun;
import org.australis.dataflow.stage.StageRuntime;
import org.australis.dataflow.step.CostMeter;
import org.australis.dataflow.step.CpuShares;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Session;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a stage's fragment, from its recovery until it is closed. A disk fault replaces it with a new one. This class connects
 * and polls the parts; {@link ReplicaState} has the states.
 */
final class StageReplica implements MemoryGuard.Replica {
    private final Endpoint endpoint;
    private final DeployedQuery query;
    private final FragmentId id;
    private final CostMeter costMeter;
    private final ReplicaFiles files;
    private final CpuShares shares;
    private final ReplicaStore store;
    private final ReplicaOutput output;
    private final ReplicaLifecycle lifecycle;
    private final CheckpointWriter checkpoints;
    private final StateCapturer capturer;
    private final ReplicaRecovery recovery;
    private final OutputRepairer repairer;
    private final TentativeHistoryCopier historyCopier;
    private final CorrectionEstimator correction = new CorrectionEstimator();
    private long nextFullPollNanos = Long.MIN_VALUE;
    private ReplicaPace pace = ReplicaPace.UNPACED;
    private long inputIntervalNanos;
    private long polledRowCount;

    /** The stable frontier at the last poll that found more input rows than {@link #polledRowCount}. */
    private long rowsEnd = Timestamps.BEGINNING;

    StageReplica(ReplicaServices services, StageRuntime runtime, DeployedQuery query, FragmentId id) {
        endpoint = services.endpoint();
        shares = services.shares();
        this.query = query;
        this.id = id;
        files = new ReplicaFiles(endpoint.environment(), id, query.computeQuotaBytes());
        StateLoader loader = new StateLoader(query, id, files.getStoreFiles());
        costMeter = loader.getProgram().costMeter();
        ReplicaStore.Recovered recovered = ReplicaStore.recover(
                endpoint.storage(),
                id,
                files,
                Collections.nCopies(
                        query.countOutputs(id.toStep()), loader.getProgram().start()),
                endpoint.capacities());
        store = recovered.store();
        Checkpoint checkpoint = recovered.checkpoint();
        boolean isStopped = query.getEntry().dropped() || services.failures().findFailure(query, id) != null;
        StableState stableState = isStopped ? loader.loadFrontier(checkpoint) : loader.loadState(checkpoint);
        output = new ReplicaOutput(endpoint, services.frontiers(), query, recovered);
        checkpoints = new CheckpointWriter(services, store, query, id.toStep(), stableState.getOutputFrontier());
        if (checkpoint != null || query.hasEarlierReplicas(id.stage())) {
            checkpoints.waitForUnknownLeases();
        }
        lifecycle = new ReplicaLifecycle(
                services,
                (program, state) -> runtime.createRun(program, state, new RunOutput()),
                query,
                id,
                loader,
                ReplicaState.createRecovered(checkpoint, stableState),
                output,
                checkpoints,
                this::releaseResources);
        capturer = new StateCapturer(lifecycle, loader, output, checkpoints);
        recovery = new ReplicaRecovery(
                endpoint,
                services.stateCopies(),
                new StateFileFetcher(services.fileTransfer(), files),
                query,
                id,
                checkpoint != null);
        repairer = new OutputRepairer(
                endpoint,
                query,
                id,
                output.getFeeds(),
                recovery::listPeers,
                services.lostRecordHandler(),
                this::describeRecord);

        historyCopier =
                new TentativeHistoryCopier(endpoint, id, output.getFeeds().getFirst(), lifecycle::runGuardedTask);
        // A replica claims to get input only once a producer has confirmed it.
        output.announceAbsence();
    }

    /** Starts the replica, or adapts it to a change of the catalog. */
    void applyCatalog() {
        lifecycle.applyCatalog();
    }

    /** Returns whether a subscriber or another stage waits for the output. */
    boolean isObserved() {
        return query.getEntry().stages().size() > 1 || getBroadcaster(0).hasSubscribers();
    }

    /** The stages of a chain step at every boundary, since their waits would add up. */
    void setPace(ReplicaPace newPace) {
        pace = newPace;
        StageRun run = findRun();
        if (run != null && query.getEntry().stages().size() == 1) {
            inputIntervalNanos = pace.computeInputIntervalNanos(
                    query.getEntry().stages().getFirst().deadlineNanos());
            run.setInputInterval(inputIntervalNanos);
        }
    }

    boolean hasInputInterval() {
        return inputIntervalNanos > 0;
    }

    /** Only the run needs every poll, and only while its stable output approaches the deadline. */
    void poll(long now) {
        StageRun run = findRun();
        if (now >= nextFullPollNanos) {
            // All replicas of a node have the same phase, so their messages share frames.
            long periodNanos = endpoint.timeouts().retryIntervalNanos();
            nextFullPollNanos = now - Math.floorMod(now, periodNanos) + periodNanos;
            output.poll(now + periodNanos);
            pollAllParts(now);
        } else if (output.getStableOriginNanos()
                        < now - query.getEntry().stages().get(id.stage()).deadlineNanos() / 2
                && run != null) {
            pollRun(run);
        }
    }

    private void pollAllParts(long now) {
        if (findRun() == null) {
            lifecycle.applyCatalog();
        } else {
            lifecycle.tryStop();
        }
        StageRun run = findRun();
        if (run != null) {
            correction.recordFrontiers(
                    now,
                    lifecycle.getStableFrontier(),
                    output.getFeeds().getFirst().getLiveFrontier());
            pollRun(run);
        }
        if (!isClosed()) {
            files.poll(this::onFailure);
        }
        if (!isClosed()) {
            repairer.poll();
            if (findRun() != null && id.isInLastStage(query.getEntry())) {
                historyCopier.poll(recovery::listPeers);
            }
            pollRecovery();
            checkpoints.setMinPeriod(computeCheckpointPeriod());
            capturer.poll();
        }
    }

    /** The end of a version and the eviction of a replica wait for a checkpoint. */
    private long computeCheckpointPeriod() {
        if (pace.equals(ReplicaPace.UNPACED)
                || findRun() == null
                || query.findOutputEnd() != Timestamps.END
                || query.isAddedReplica(id.stage(), id.partition(), endpoint.name())) {
            return 0;
        }
        if (costMeter.getInputRowCount() != polledRowCount) {
            polledRowCount = costMeter.getInputRowCount();
            rowsEnd = lifecycle.getStableFrontier();
        }
        return pace.computeCheckpointPeriodNanos(rowsEnd > checkpoints.getSavedCursor());
    }

    /** Continues from a peer's state, which the output logs must reach, unless the replica's own has passed it. */
    void adoptState(Checkpoint copy) {
        lifecycle.adoptState(copy);
    }

    /** Stops waiting for a peer's redo. Returns false if this replica cannot get the input for its own. */
    boolean tryResumeRedo() {
        StageRun run = findRun();
        if (run == null) {
            return query.isRunning() && !(lifecycle.getState() instanceof ReplicaState.Finished);
        }
        if (run.isInputTrimmedEverywhere()) {
            return false;
        }
        run.endStandby();
        return true;
    }

    /** Fails the replica for a permanent {@code error}, and closes it for any other. */
    @Override
    public void onFailure(RuntimeException error) {
        lifecycle.onFailure(error);
    }

    void scrubOutput() {
        repairer.scrubOutput();
        files.scrubNextPages();
    }

    void repeatCheckpointReport() {
        capturer.repeatCheckpointReport();
    }

    @Override
    public void close() {
        lifecycle.close();
    }

    ClusterStatus.FragmentStatus getStatus() {
        Feed feed = output.getFeeds().getFirst();
        ReplicaState state = lifecycle.getState();
        StageRun run = findRun();
        StageRun.Status status = output.getStatus(run);
        long loggedFrontier = lifecycle.getLoggedFrontier();
        long damageStart = repairer.findUnresolvedDamageStart();
        return new ClusterStatus.FragmentStatus(
                id.queryId(),
                id.stage(),
                id.partition(),
                endpoint.name(),
                status.state(),
                feed.getStableFrontier(),
                feed.getLiveFrontier(),
                Math.min(damageStart, capturer.getDurableEnd()),
                store.computeRetainedFrom(),
                status.missing(),
                state.stableState().getStateBytes(),
                state.stableState().getFileBytes(),
                state.stableState().getErrorCount(),
                run != null && run.isInputTrimmed()
                        ? ClusterStatus.FragmentStatus.TRIMMED_INPUT
                        : state.reason().message(),
                state instanceof ReplicaState.Finished,
                query.getEntry().dropped(),
                output.getFinality()
                        .includesDeliveredOutput(
                                loggedFrontier, run == null ? loggedFrontier : lifecycle.getStableFrontier()),
                damageStart != Timestamps.END,
                status.state() == FeedState.CORRECTING ? correction.estimateCorrection() : null,
                costMeter.getCost(shares));
    }

    OpenSessions.Replica getOpenSessions() {
        StableState state = lifecycle.getState().stableState();
        return new OpenSessions.Replica(id.stage(), id.partition(), state.getOpenSessionStart(), state.getCursor());
    }

    ReplicaOutput getOutput() {
        return output;
    }

    StateCapturer getCapturer() {
        return capturer;
    }

    OutputDigest getDigest() {
        return output.getDigest();
    }

    List<String> listPeers() {
        return recovery.listPeers();
    }

    /** Returns null if the replica has stopped. */
    @Nullable
    StageRun findRun() {
        return lifecycle.findRun();
    }

    @Override
    public long estimateStateBytes() {
        return isClosed() ? 0 : lifecycle.getState().stableState().getStateBytes();
    }

    /** Returns false if the replica only recomputes output, which a later attempt can do as well. */
    @Override
    public boolean isQueryRunning() {
        return query.isRunning()
                && !query.getEntry().dropped()
                && !query.getEntry().isRepair();
    }

    boolean isOverloaded() {
        StageRun run = findRun();
        return run != null && run.isOverloaded();
    }

    long takeBusyNanos() {
        StageRun run = findRun();
        return run == null ? 0 : run.takeBusyNanos();
    }

    boolean isClosed() {
        return lifecycle.getState() instanceof ReplicaState.Closed;
    }

    LiveBroadcaster getBroadcaster(int partition) {
        return output.getGate(partition).getBroadcaster();
    }

    BacklogSender createTransfer(Session session, int partition, Span span) {
        BacklogSender.Cursor cursor =
                openCursor(partition, span.from(), span.to(), output.getGate(partition)::labelFetchedSegment);
        return new BacklogSender(endpoint.scheduler(), session, cursor);
    }

    /** {@code labeler} maps a stored segment to those that are sent. */
    BacklogSender.Cursor openCursor(int partition, long from, long to, Function<Segment, List<Segment>> labeler) {
        return new FeedCursor(
                output.getFeeds().get(partition),
                from,
                to,
                labeler,
                this::isClosed,
                time -> repairer.findLostEnd(partition, time),
                this::onFailure);
    }

    private LostRecordHandler.StoredRecord describeRecord() {
        Feed feed = output.getFeeds().getFirst();
        return new LostRecordHandler.StoredRecord(
                new Span(feed.getRetainedFrom(), feed.getStableFrontier()),
                feed.findDamagedSpans(feed.getRetainedFrom(), Timestamps.END),
                getDigest().getValue(),
                lifecycle.getStableFrontier());
    }

    private void pollRun(StageRun run) {
        output.announceLag(run, query.getEntry().maxDelayNanos());
        lifecycle.runGuardedTask(run::poll);
    }

    /** Copies a peer that is ahead. Output of a released version that no peer has becomes a damaged span, to be repaired. */
    private void pollRecovery() {
        StageRun run = findRun();
        boolean lacksReleasedOutput = run == null && lifecycle.getLoggedFrontier() < query.findReleasedEnd();
        recovery.poll(
                this,
                lifecycle.getStableFrontier(),
                !lifecycle.getState().reason().isNone(),
                run == null ? lacksReleasedOutput : run.isInputTrimmed(),
                run == null ? null : run.findCopySource());
        if (lacksReleasedOutput
                && (recovery.hasNoPeerWithLaterState() || query.isContinuedAt(lifecycle.getLoggedFrontier()))) {
            output.getFeeds().getFirst().skipDamagedSpan(query.findReleasedEnd());
            output.announceLoggedOutput();
        }
    }

    private void releaseResources() {
        capturer.close();
        recovery.close();
        repairer.close();
        historyCopier.close();
        output.close();
        store.close();
    }

    private final class RunOutput implements StageOutput {
        @Override
        public List<Feed> getFeeds() {
            return output.getFeeds();
        }

        @Override
        public void publishStable(EncodedBucket bucket, long originNanos) {
            costMeter.recordOutput(originNanos, endpoint.monotonicNanos());
            output.publishStable(bucket, originNanos);
        }

        @Override
        public void addScanErrors(long errorCount) {
            output.addScanErrors(errorCount);
        }

        @Override
        public void pushTentative(int partition, Segment segment, long originNanos) {
            costMeter.recordOutput(originNanos, endpoint.monotonicNanos());
            output.getGate(partition).pushTentative(segment, originNanos);
        }

        @Override
        public boolean confirm(Span span, long[] digests) {
            return output.confirmSpan(span, digests);
        }

        @Override
        public void setStalledOn(List<MissingInput> cause) {
            output.setStalledOn(cause);
        }

        @Override
        public boolean isStalled() {
            return output.isStalled();
        }

        @Override
        public void announceInput(long originNanos) {
            output.announceInput(originNanos, query.getEntry().maxDelayNanos());
        }

        @Override
        public void setProducerFailure(@Nullable StopReason reason) {
            lifecycle.setProducerFailure(reason);
        }

        @Override
        public void onInputLost(long ingestRetainedFrom) {
            if (recovery.hasNoPeerWithLaterState()) {
                lifecycle.recordLostState(ingestRetainedFrom);
            }
        }

        @Override
        public void onFailure(RuntimeException error) {
            lifecycle.onFailure(error);
        }
    }
}
