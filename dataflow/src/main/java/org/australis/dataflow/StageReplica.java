package org.australis.dataflow;

import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.core.AustralisException;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FeedProvider;
import org.australis.dataflow.deployment.FragmentFailures;
import org.australis.dataflow.exchange.BacklogSender;
import org.australis.dataflow.exchange.FeedCursor;
import org.australis.dataflow.exchange.FeedReceiver;
import org.australis.dataflow.exchange.LiveBroadcaster;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.LineageReset;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.lane.Bucket;
import org.australis.dataflow.lane.EncodedBucket;
import org.australis.dataflow.lane.Fragment;
import org.australis.dataflow.lane.FragmentOutput;
import org.australis.dataflow.lane.FragmentProgram;
import org.australis.dataflow.lane.Lane;
import org.australis.dataflow.lane.StepResources;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Session;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica of a stage's fragment, from its recovery until it is closed. A disk fault replaces it with a new one. */
final class StageReplica implements FeedProvider, FragmentOutput {
    private static final Logger LOG = LoggerFactory.getLogger(StageReplica.class);

    private final Endpoint endpoint;
    private final StepResources resources;
    private final FailureRecorder failures;
    private final DeployedQuery query;
    private final FragmentId id;
    private final FrontierFinality finality;
    private final QueryPlan.StageInput step;

    private final ReplicaStore store;

    private final ReplicaOutput output;
    private final CheckpointWriter checkpoints;
    private final ReplicaRecovery recovery;
    private final OutputRepairer repairer;

    private final CorrectionEstimator correction = new CorrectionEstimator();
    private final PollPacer pollPacer;
    private final OutputRecency recency;
    private FragmentProgram program;
    /** The stable lane while there is no fragment. */
    private Lane idleLane;

    private @Nullable StageInputs inputs;
    private @Nullable BacklogController backlog;
    private @Nullable Fragment fragment;
    private List<MissingInput> stalledOn = List.of();
    private String failure = "";
    /** Whether this run has failed, or has read all output of a failed producer. */
    private boolean isRunFailed;
    /** A peer's state that a stopped replica saves without restoring it. */
    private @Nullable Checkpoint unsavedCopy;

    private boolean mayHaveStaleReport;
    private boolean isBusy;
    private boolean isFinished;
    private boolean closed;

    StageReplica(
            Endpoint endpoint,
            StepResources resources,
            FailureRecorder failures,
            LostRecordHandler lostRecordHandler,
            ConsumerCheckpoints consumerCheckpoints,
            ReaderLeases readerLeases,
            DeployedQuery query,
            FragmentId id,
            boolean isFirstRun) {
        this.endpoint = endpoint;
        this.resources = resources;
        this.failures = failures;
        this.query = query;
        this.id = id;
        mayHaveStaleReport = !isFirstRun;
        long startNanos = endpoint.monotonicNanos();
        recency = new OutputRecency(query.getEntry().maxDelayNanos());
        pollPacer = new PollPacer(endpoint.timeouts(), query.getEntry().maxDelayNanos(), startNanos);
        step = new QueryPlan.StageInput(false, id.stage());
        program = query.compile(step, query.describeFragment(MissingInput.Cause.BACKLOG, id.stage(), id.partition()));
        ReplicaStore.Recovered recovered = ReplicaStore.recover(
                endpoint.storage(),
                id,
                Collections.nCopies(query.countOutputs(step), program.start()),
                endpoint.capacities());
        Checkpoint checkpoint = recovered.checkpoint();
        store = recovered.store();
        idleLane = createLane(checkpoint, !query.getEntry().dropped() && failures.findFailure(query, id) == null);
        finality = new FrontierFinality(
                query,
                id,
                endpoint.name(),
                endpoint.environment().bootRegisters(),
                isFirstRun,
                getLoggedFrontier(),
                startNanos);
        output = new ReplicaOutput(endpoint, store.getOutputs(), checkpoint == null ? 0 : checkpoint.digest());
        checkpoints = new CheckpointWriter(
                endpoint, store, consumerCheckpoints, readerLeases, query, step, idleLane.getOutputFrontier());
        recovery = new ReplicaRecovery(endpoint, query, id, checkpoint != null);
        repairer = new OutputRepairer(endpoint, query, id, store.getOutputs(), recovery::listPeers, lostRecordHandler);

        output.forEachBroadcaster(broadcaster -> broadcaster.setResetListener(this::updateResetRequest));
        // A replica claims to get input only once a producer has confirmed it.
        setStalledOn(describeOwnAbsence());
    }

    /** Starts the replica, or adapts it to a change of the catalog. */
    void applyCatalog() {
        output.forEachBroadcaster(broadcaster ->
                broadcaster.announceReplacement(query.getEntry().span().to()));
        if (closed) {
            return;
        }
        finality.applyCatalog(getLoggedFrontier(), endpoint.monotonicNanos());
        if (stopAtOutputEnd() || (inputs == null && !tryResume())) {
            return;
        }
        if (inputs != null && inputs.isOutdated() && inputs.tryUpdateStreams()) {
            inputs.reportCheckpoint(checkpoints.getSavedCursor());
        } else if (fragment != null
                && fragment.isStepRunning()
                && Objects.requireNonNull(inputs).isOutdated()) {
            runWithStableState(this::applyCatalog);
        } else if (inputs == null || inputs.isOutdated()) {
            closeInputs();
            StageInputs newInputs = new StageInputs(endpoint, query, id, idleLane.getCursor(), this::onFailure);
            newInputs.reportCheckpoint(checkpoints.getSavedCursor());
            inputs = newInputs;
            backlog = new BacklogController(
                    endpoint, query, id, newInputs, endpoint.capacities().spoolQuotaBytes());
            startFragment(newInputs, null);
        }
        Objects.requireNonNull(inputs).updateReplicas();
    }

    void poll(long now) {
        if (!pollPacer.tryPoll(now, isBusy)) {
            return;
        }
        if (inputs == null) {
            applyCatalog();
        } else {
            stopAtOutputEnd();
        }
        StageInputs currentInputs = inputs;
        if (currentInputs != null) {
            currentInputs.poll();
            setStalledOn(
                    fragment != null && fragment.isOutputSuspended()
                            ? describeOwnAbsence()
                            : Objects.requireNonNullElse(currentInputs.findStallCause(), stalledOn));
            isBusy = fragment != null && fragment.checkBusy();
            output.forEachBroadcaster(broadcaster -> broadcaster.setBusy(isBusy));
            updateResetRequest();
            checkUpstreams(currentInputs);
        }
        controlBacklog();
        if (closed) {
            return;
        }
        repairer.poll();
        recovery.poll(
                this,
                getStableFrontier(),
                !failure.isEmpty(),
                inputs == null ? lacksReleasedOutput() : inputs.isTrimmed(),
                backlog == null ? null : backlog.findCopySource());
        if (inputs == null
                && lacksReleasedOutput()
                && (recovery.hasNoPeerWithLaterState() || query.isContinuedAt(getLoggedFrontier()))) {
            getOutputs().getFirst().skipDamagedSpan(query.findReleasedEnd());
            getBroadcaster(0).announceStableFrontier(getLoggedFrontier());
        }
        if ((inputs != null || unsavedCopy != null || isStateUsable())
                && checkpoints.tryBeginSave(getStableFrontier())) {
            runWithStableState(this::saveCheckpoint);
        } else if (inputs == null && !checkpoints.isSaving()) {
            if (!isFinished) {
                idleLane.discardState();
            }
            checkpoints.saveOutputEnd(getLoggedFrontier(), this::onFailure);
        }
    }

    /** Continues from a peer's state, which the output logs must reach, unless the stable lane has passed it. */
    void adoptState(Checkpoint copy) {
        finality.recordDelivery(getLoggedFrontier());
        output.forEachBroadcaster(broadcaster -> broadcaster.announceStableFrontier(getLoggedFrontier()));
        Fragment current = fragment;
        if (current != null && backlog != null && backlog.tryRecordIntermediateCopy()) {
            // With a long lookback, a new tentative lane would first have to process the rest of the backlog.
            current.runWithIdleTentativeLane(
                    () -> runGuardedTask(() -> restoreState(copy, current.findTentativeLaneAfter(copy.cursor()))));
        } else {
            restoreState(copy, null);
        }
    }

    private void restoreState(Checkpoint copy, @Nullable Lane tentativeLane) {
        if (copy.cursor() <= getStableFrontier()) {
            return;
        }
        LOG.info("Copied the state of {} from a peer", getName());

        // An abandoned step may still use the old program.
        program = query.compile(step, program.identity());
        idleLane = createLane(copy, inputs != null);
        unsavedCopy = idleLane.hasUsableState() ? null : copy;
        getDigest().skipTo(copy.digest());
        checkpoints.requestCheckpoint();

        if (fragment != null && inputs != null && backlog != null) {
            fragment.close();
            fragment = null;
            if (!isFinished) {
                backlog.skipTo(copy.cursor());
                startFragment(inputs, tentativeLane);
            }
        }
    }

    /** Returns whether this replica has a later state than the peer or, if it has stopped, more output. */
    boolean isAheadOf(ReplicaUpload.Request peer) {
        if (inputs == null) {
            return checkpoints.getSavedCursor() > peer.cursor()
                    || getLoggedFrontier() > Collections.min(peer.outputEnds());
        }
        return (peer.needsCheckpointAhead() ? checkpoints.getSavedCursor() : getStableFrontier()) > peer.cursor();
    }

    /** Returns the time up to which a peer copies the output together with {@code state}. */
    long findUploadEnd(Checkpoint state) {
        return inputs == null ? getLoggedFrontier() : state.cursor();
    }

    /** Passes the latest intact state to {@code consumer}, or null if the replica restarts first. */
    void captureState(Consumer<@Nullable Checkpoint> consumer) {
        runWithStableState(() -> {
            Checkpoint state = null;
            try {
                state = findLatestState();
            } finally {
                consumer.accept(state);
            }
        });
    }

    private @Nullable Checkpoint findLatestState() {
        List<Long> retainedFrom = getOutputs().stream()
                .map(feed -> Math.min(feed.getRetainedFrom(), getStableFrontier()))
                .toList();
        if (isStateUsable()) {
            return Checkpoint.capture(getStableLane(), isFinished, getDigest(), retainedFrom);
        }
        if (closed || inputs != null) {
            return null;
        }
        Checkpoint saved = store.readCheckpoint();
        return saved == null
                ? Checkpoint.capture(
                        Lane.createEmpty(query.compile(step, program.identity()), program.start()),
                        false,
                        new OutputDigest(0),
                        retainedFrom)
                : saved.withRetainedFrom(retainedFrom);
    }

    ClusterStatus.FragmentStatus getStatus() {
        Feed feed = store.getOutputs().getFirst();
        FeedState state = fragment == null || !stalledOn.isEmpty() ? FeedState.STALLED : fragment.getState();
        List<MissingInput> missing =
                stalledOn.isEmpty() ? feed.getMissingAtLiveFrontier() : MissingInputs.mergeSilentInput(stalledOn);
        if (state == FeedState.STABLE && inputs != null) {
            missing = recency.findBacklog(endpoint.monotonicNanos(), inputs, program, getStableFrontier());
            state = missing.isEmpty() ? FeedState.STABLE : FeedState.CORRECTING;
        }
        boolean isTrimmed = inputs != null && inputs.isTrimmed();
        return new ClusterStatus.FragmentStatus(
                id.queryId(),
                id.stage(),
                id.partition(),
                endpoint.name(),
                state,
                feed.getStableFrontier(),
                feed.getLiveFrontier(),
                Math.min(
                        repairer.findUnresolvedDamageStart(),
                        inputs == null && unsavedCopy == null
                                ? checkpoints.getDurableEnd()
                                : checkpoints.getSavedCursor()),
                feed.getRetainedFrom(),
                missing,
                getStableLane().getStateBytes(),
                getStableLane().getErrorCount(),
                isTrimmed ? ClusterStatus.FragmentStatus.TRIMMED_INPUT : failure,
                isFinished,
                finality.includesDeliveredOutput(getLoggedFrontier()),
                repairer.findUnresolvedDamageStart() != Timestamps.END,
                state == FeedState.CORRECTING ? correction.estimateCorrection() : null);
    }

    List<Feed> getOutputs() {
        return store.getOutputs();
    }

    /** Returns null if the replica has stopped. */
    @Nullable
    BacklogController findBacklogController() {
        return backlog;
    }

    long estimateStateBytes() {
        return closed ? 0 : getStableLane().getStateBytes();
    }

    /** Returns false if the replica only recomputes output, which a later attempt can do as well. */
    boolean isQueryRunning() {
        return query.isRunning()
                && !query.getEntry().dropped()
                && !query.getEntry().isRepair();
    }

    void scrubOutput() {
        repairer.scrubOutput();
    }

    /** Stops waiting for a peer's redo. Returns false if this replica cannot get the input for its own. */
    boolean tryResumeRedo() {
        if (isFinished || (inputs == null && !query.isRunning()) || (inputs != null && inputs.isTrimmedEverywhere())) {
            return false;
        }
        if (backlog != null) {
            backlog.endStandby();
        }
        return true;
    }

    OutputDigest getDigest() {
        return output.getDigest();
    }

    List<String> listPeers() {
        return recovery.listPeers();
    }

    /** As of the last {@link #poll}. */
    boolean isBusy() {
        return isBusy;
    }

    boolean isOverloaded() {
        return fragment != null && fragment.isOverloaded();
    }

    long takeBusyNanos() {
        return fragment == null ? 0 : fragment.takeBusyNanos();
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        closed = true;
        closeInputs();
        recovery.close();
        repairer.close();
        output.forEachBroadcaster(LiveBroadcaster::close);
        store.close();
    }

    @Override
    public LiveBroadcaster getBroadcaster(int partition) {
        return output.getBroadcaster(partition);
    }

    @Override
    public Transfer createTransfer(Session session, int partition, Span span) {
        return new BacklogSender(endpoint.scheduler(), session, openCursor(partition, span.from(), span.to()))
                ::onWritable;
    }

    BacklogSender.Cursor openCursor(int partition, long from, long to) {
        return new FeedCursor(
                store.getOutputs().get(partition),
                from,
                to,
                this::isClosed,
                time -> repairer.findLostEnd(partition, time),
                this::onFailure);
    }

    @Override
    public void emit(EncodedBucket encoded, long originNanos, boolean isRevision) {
        Bucket bucket = encoded.bucket();
        if (!isRevision) {
            recency.recordOutput(originNanos);
        }
        if (originNanos != OriginTimeline.NO_ORIGIN
                && bucket.to() > getOutputs().getFirst().getLiveFrontier()) {
            pollPacer.recordOutput(endpoint.monotonicNanos());
        }
        if (bucket.isStable()) {
            if (inputs != null) {
                finality.recordStableOutput(originNanos);
            }
            finality.recordDelivery(Math.max(bucket.to(), getLoggedFrontier()));
        }
        output.publishBucket(
                encoded,
                originNanos,
                isRevision,
                isRevision && inputs != null && inputs.getEvictedEnd() <= program.findWarmUpStart(bucket.from()));
        if (bucket.isStable() && inputs != null) {
            inputs.trim(Objects.requireNonNull(fragment).getOldestCursor());
        }
    }

    @Override
    public boolean confirm(Span span, long[] digests) {
        Objects.requireNonNull(inputs).trim(Objects.requireNonNull(fragment).getOldestCursor());
        finality.recordDelivery(span.to());
        return output.confirmSpan(span, digests);
    }

    @Override
    public void onFailure(RuntimeException error) {
        if (closed) {
            return;
        }
        if (FragmentFailures.isPermanent(error)) {
            fail(FailureEntry.Cause.ERROR, FragmentFailures.report(getName(), error), Timestamps.BEGINNING);
            if (FragmentFailures.isOverQuota(error)) {
                idleLane.discardState();
            }
            return;
        }
        LOG.warn("Restarting {} from its checkpoint: {}", getName(), error.getMessage());
        close();
    }

    private void updateResetRequest() {
        if (fragment != null && inputs != null && program.lineageRole().tracksLineage()) {
            inputs.requestReset(LineageReset.selectLater(fragment.updateResetRequest(), output.findRequestedReset()));
        }
    }

    private void setStalledOn(List<MissingInput> cause) {
        stalledOn = cause;
        output.forEachBroadcaster(broadcaster -> broadcaster.setStalledOn(cause));
    }

    private String getName() {
        return program.identity().fragment();
    }

    /** After a failure, the pipeline may be in the middle of a step, or its last output may not have been logged. */
    private boolean isStateUsable() {
        return !closed
                && (fragment == null || !fragment.isStepRunning())
                && getStableLane().hasUsableState()
                && store.getOutputs().stream().allMatch(feed -> feed.getStableFrontier() >= getStableFrontier());
    }

    private Lane getStableLane() {
        return fragment == null ? idleLane : fragment.getStableLane();
    }

    private long getStableFrontier() {
        return getStableLane().getOutputFrontier();
    }

    /** {@code task} must check {@link #isStateUsable}. */
    private void runWithStableState(Runnable task) {
        if (fragment == null) {
            runGuardedTask(task);
        } else {
            fragment.runWithStableState(() -> runGuardedTask(task));
        }
    }

    private void runGuardedTask(Runnable task) {
        try {
            task.run();
        } catch (UncheckedIOException | AustralisException exception) {
            onFailure(exception);
        }
    }

    /**
     * Returns whether the lane can run. After a stop, it restores the checkpoint's state but keeps the later output, since a
     * second run may not reproduce all of it.
     */
    private boolean tryResume() {
        if (failure.isEmpty() && idleLane.hasUsableState()) {
            return true;
        }
        if (checkpoints.isSaving() || unsavedCopy != null) {
            return false;
        }
        LOG.info("Resuming {} from its checkpoint", getName());
        if (getDigest().isMismatched()) {
            close();
            return false;
        }
        try {
            idleLane.discardState();
            Checkpoint checkpoint = store.readCheckpoint();
            program = query.compile(step, program.identity());
            idleLane = createLane(checkpoint, true);
            getDigest().skipTo(checkpoint == null ? 0 : checkpoint.digest());
        } catch (RuntimeException exception) {
            onFailure(exception);
            return false;
        }
        failure = "";
        checkpoints.requestCheckpoint();
        output.forEachBroadcaster(broadcaster -> broadcaster.announceFailure(""));
        return true;
    }

    /** Returns the end of the stable output in the logs, which is ahead of the lane after a resume. */
    private long getLoggedFrontier() {
        return Math.max(
                getStableFrontier(),
                getOutputs().stream().mapToLong(Feed::getStableFrontier).min().orElseThrow());
    }

    private boolean lacksReleasedOutput() {
        return getLoggedFrontier() < query.findReleasedEnd();
    }

    private boolean isFrontierFinal() {
        return finality.isFinal(getLoggedFrontier());
    }

    /** Stops computing if the query has been dropped, has failed or has been replaced, and no output is due. Returns whether so. */
    private boolean stopAtOutputEnd() {
        return stopAtDropEnd() || stopAtFailure() || stopAtSpanEnd();
    }

    private boolean stopAtFailure() {
        FailureEntry recorded = failures.findFailure(query, id);
        isRunFailed &= recorded != null;
        if (recorded == null
                || (recorded.cause() == FailureEntry.Cause.ERROR && !isRunFailed && lacksOutputBeforeFailure())) {
            return false;
        }
        // A lost state is recomputed by a new version, for which subscribers wait.
        stop(recorded.reason(), recorded.cause() != FailureEntry.Cause.STATE_LOST);
        return true;
    }

    /**
     * Returns whether the query has failed, and this replica must compute up to that time: because it may have lost delivered
     * output, or to record whether it would fail earlier.
     */
    private boolean lacksOutputBeforeFailure() {
        FailureEntry own = query.getFailures().findReplicaFailure(id.stage(), id.partition(), endpoint.name());
        return !query.isRunning()
                && (!isFrontierFinal() || (own == null && query.findConsumerStage(step) >= 0))
                && getLoggedFrontier()
                        < Math.min(query.findOutputEnd(), own == null ? Timestamps.END : own.stableFrontier());
    }

    /** Stops computing if this version of the query is replaced and has produced all of its output. Returns whether so. */
    private boolean stopAtSpanEnd() {
        long end = query.getEntry().span().to();
        if (!isFinished && (end == Timestamps.END || getLoggedFrontier() < end)) {
            return false;
        }
        finishComputing();
        failure = "";
        output.forEachBroadcaster(broadcaster -> broadcaster.announceFailure(""));
        setStalledOn(getStableFrontier() < end ? describeOwnAbsence() : List.of());
        return true;
    }

    /** Stops computing if the query is dropped and no peer is known to be ahead. Returns whether so. */
    private boolean stopAtDropEnd() {
        if (!query.getEntry().dropped() || (!isFinished && getLoggedFrontier() < query.findOutputEnd())) {
            return false;
        }
        if (!query.isEndOpen()) {
            finishComputing();
        }
        // A consumer that gets the reason from every replica expects no more output. An open end can still move to a
        // fence. For a subscriber, one replica with the complete record suffices.
        boolean awaitsFinalEnd =
                query.isEndOpen() && query.findConsumerStage(step) < 0 && getLoggedFrontier() >= query.findOutputEnd();
        stop(describeDrop(), isFinished && !awaitsFinalEnd && !query.isReplacedWithOpenEnd() && !lacksReleasedOutput());
        return true;
    }

    /** No input follows, so the last checkpoint needs only the end of the output. */
    private void finishComputing() {
        closeInputs();
        checkpoints.requestCheckpoint();
        if (!isFinished) {
            isFinished = true;
            idleLane = new Lane(program, program.factory().create(), getLoggedFrontier());
        }
    }

    /** A stage records its own failure, so it is only passed on. A scan has no replicas, so its consumer fails for it. */
    private void checkUpstreams(StageInputs source) {
        String stageFailure =
                source.findFailedInputEnd() <= getStableFrontier() ? source.findUpstreamFailure(false) : null;
        output.forEachBroadcaster(
                broadcaster -> broadcaster.announceFailure(Objects.requireNonNullElse(stageFailure, "")));
        String scanFailure = source.findUpstreamFailure(true);
        if (scanFailure != null) {
            fail(FailureEntry.Cause.ERROR, scanFailure, Timestamps.BEGINNING);
        } else if (stageFailure != null && (query.getEntry().dropped() || !query.isRunning())) {
            endRun();
        } else if (source.isTrimmedEverywhere() && recovery.hasNoPeerWithLaterState()) {
            fail(
                    FailureEntry.Cause.STATE_LOST,
                    getName() + " has no state after "
                            + Timestamps.format(getStableLane().getCursor())
                            + ", and its input from that time is trimmed",
                    source.findIngestRetainedFrom());
        }
    }

    private void fail(FailureEntry.Cause cause, String reason, long retainedFrom) {
        if (!query.getEntry().dropped()
                && (query.isRunning() || cause == FailureEntry.Cause.ERROR)
                && query.getFailures().findReplicaFailure(id.stage(), id.partition(), endpoint.name()) == null) {
            // A lost state is recomputed from the end of the surviving output.
            Long deliveredEnd = cause == FailureEntry.Cause.ERROR || isFrontierFinal()
                    ? finality.findDeliveredEnd(getLoggedFrontier())
                    : null;
            failures.recordFailure(
                    id,
                    cause,
                    reason,
                    Objects.requireNonNullElse(deliveredEnd, getLoggedFrontier()),
                    deliveredEnd != null,
                    retainedFrom);
        }
        endRun();
    }

    private void endRun() {
        if (query.getEntry().dropped()) {
            finishComputing();
        }
        isRunFailed = true;
        applyCatalog();
    }

    private void stop(String reason, boolean isAnnounced) {
        failure = reason;
        closeInputs();
        checkpoints.requestCheckpoint();
        setStalledOn(describeOwnAbsence());
        output.forEachBroadcaster(broadcaster -> broadcaster.announceFailure(isAnnounced ? reason : ""));
    }

    private List<MissingInput> describeOwnAbsence() {
        return List.of(program.identity().withCause(MissingInput.Cause.ABSENT));
    }

    /** Subscribers get the reason only if they need output beyond the end of the record. */
    private String describeDrop() {
        long end = query.getEntry().span().to();
        if (end != Timestamps.END && !query.hasOnlyEmptySuccessors()) {
            return "the record has a gap, because version " + query.getEntry().name() + " stopped before "
                    + Timestamps.format(end) + "; subscribe from that time to read the rest";
        }
        String name = query.getEntry().resolveQueryName();
        if (query.hasIncompleteDrain() || getLoggedFrontier() < query.findOutputEnd()) {
            return "query " + name + " failed at the end of its record, and was dropped";
        }
        if (query.hasFailedBeforeDrop()) {
            return FeedReceiver.describeDropAfterFailure(name);
        }
        // An earlier release stored no end, so another replica may have more of the record.
        boolean isEndKnown = query.holdsInput() || query.findReleasedEnd() != Timestamps.BEGINNING;
        return (isEndKnown ? "" : "the record ends, because ") + FeedReceiver.describeCompleteDrop(name);
    }

    /** Without {@code restoresState}, the lane has only its frontier, and so takes no memory. */
    private Lane createLane(@Nullable Checkpoint checkpoint, boolean restoresState) {
        if (checkpoint == null) {
            return Lane.createEmpty(program, program.start());
        }
        // The node's copy of the catalog may not show yet that the query has ended.
        isFinished |= checkpoint.state().getSize() == 0;
        if (!isFinished && !restoresState) {
            Lane lane = Lane.createEmpty(program, checkpoint.cursor());
            lane.discardState();
            return lane;
        }
        return new Lane(
                program,
                isFinished ? program.factory().create() : program.factory().restore(new WireReader(checkpoint.state())),
                checkpoint.cursor());
    }

    private void startFragment(StageInputs source, @Nullable Lane tentativeLane) {
        fragment = new Fragment(
                endpoint.environment(),
                resources,
                program,
                source.getUnion(),
                idleLane,
                Fragment.Backlog.PROCESS,
                this);
        if (tentativeLane != null) {
            fragment.adoptTentativeLane(tentativeLane);
        }
        fragment.start();
    }

    private void controlBacklog() {
        if (fragment != null && inputs != null && backlog != null) {
            long liveFrontier = getOutputs().getFirst().getLiveFrontier();
            correction.recordFrontiers(endpoint.monotonicNanos(), getStableFrontier(), liveFrontier);
            try {
                backlog.update(getStableFrontier(), liveFrontier, !stalledOn.isEmpty(), fragment.lacksCurrentInput());
                inputs.trim(fragment.getOldestCursor());
                fragment.poll();
            } catch (UncheckedIOException | AustralisException exception) {
                onFailure(exception);
            }
        }
    }

    private void closeInputs() {
        isBusy = false;
        output.forEachBroadcaster(broadcaster -> broadcaster.setBusy(false));
        backlog = null;
        if (fragment != null) {
            idleLane = fragment.getStableLane();
            if (fragment.isStepRunning()) {
                idleLane.discardState();
            }
            fragment.close();
            fragment = null;
        }
        if (inputs != null) {
            inputs.close();
            inputs = null;
        }
    }

    private void saveCheckpoint() {
        Checkpoint copy = isFinished ? null : unsavedCopy;
        unsavedCopy = null;
        if (copy != null || isStateUsable()) {
            checkpoints.saveCheckpoint(
                    getStableFrontier(),
                    retainedFrom -> copy != null
                            ? copy.withRetainedFrom(retainedFrom)
                            : Checkpoint.capture(getStableLane(), isFinished, getDigest(), retainedFrom),
                    cursor -> {
                        mayHaveStaleReport = false;
                        reportCheckpoint(cursor);
                    },
                    this::onFailure);
        } else {
            checkpoints.cancelSave();
        }
    }

    /** A replica that may have lost its state overrides the reports of its earlier run, which the ingest members still pass on. */
    void repeatCheckpointReport() {
        if (!closed && (mayHaveStaleReport || !isFrontierFinal())) {
            reportCheckpoint(checkpoints.getSavedCursor());
        }
    }

    private void reportCheckpoint(long cursor) {
        if (inputs != null) {
            inputs.reportCheckpoint(cursor);
        }
    }
}
