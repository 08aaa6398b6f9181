package org.australis.dataflow;

import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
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
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.lane.EncodedBucket;
import org.australis.dataflow.lane.FragmentProgram;
import org.australis.dataflow.stage.RestoredState;
import org.australis.dataflow.stage.StableState;
import org.australis.dataflow.stage.StageOutput;
import org.australis.dataflow.stage.StageRun;
import org.australis.dataflow.stage.StageRuntime;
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
final class StageReplica implements FeedProvider, StageOutput {
    private static final Logger LOG = LoggerFactory.getLogger(StageReplica.class);

    private final Endpoint endpoint;
    private final StageRuntime runtime;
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
    private FragmentProgram program;
    /** The stable state while there is no run. */
    private StableState idleState;

    private @Nullable StageRun run;
    private List<MissingInput> stalledOn = List.of();
    private String failure = "";
    /** Whether this run has failed, or has read all output of a failed producer. */
    private boolean isRunFailed;
    /** A peer's state that a stopped replica saves without restoring it. */
    private @Nullable Checkpoint unsavedCopy;

    private boolean mayHaveStaleReport;
    private boolean isFinished;
    private boolean closed;

    StageReplica(
            Endpoint endpoint,
            StageRuntime runtime,
            FailureRecorder failures,
            LostRecordHandler lostRecordHandler,
            ConsumerCheckpoints consumerCheckpoints,
            ReaderLeases readerLeases,
            DeployedQuery query,
            FragmentId id,
            FrontierCommitter committer) {
        this.endpoint = endpoint;
        this.runtime = runtime;
        this.failures = failures;
        this.query = query;
        this.id = id;
        step = new QueryPlan.StageInput(false, id.stage());
        program = query.compile(step, query.describeFragment(MissingInput.Cause.BACKLOG, id.stage(), id.partition()));
        ReplicaStore.Recovered recovered = ReplicaStore.recover(
                endpoint.storage(),
                id,
                Collections.nCopies(query.countOutputs(step), program.start()),
                endpoint.capacities());
        Checkpoint checkpoint = recovered.checkpoint();
        store = recovered.store();
        idleState = createState(checkpoint, !query.getEntry().dropped() && failures.findFailure(query, id) == null);
        output = new ReplicaOutput(endpoint, committer, query, recovered);
        finality = output.getFinality();
        mayHaveStaleReport = !output.isFirstRun();
        checkpoints = new CheckpointWriter(
                endpoint, store, consumerCheckpoints, readerLeases, query, step, idleState.getOutputFrontier());
        recovery = new ReplicaRecovery(endpoint, query, id, checkpoint != null);
        repairer = new OutputRepairer(endpoint, query, id, store.getOutputs(), recovery::listPeers, lostRecordHandler);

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
        if (stopAtOutputEnd() || (run == null && !tryResume())) {
            return;
        }
        if (run != null && run.isOutdated() && run.tryUpdateStreams()) {
            run.reportCheckpoint(checkpoints.getSavedCursor());
        } else if (run != null && run.isStepRunning() && run.isOutdated()) {
            runWithStableState(this::applyCatalog);
        } else if (run == null || run.isOutdated()) {
            closeRun();
            StageRun newRun = runtime.createRun(program, idleState, this);
            run = newRun;
            newRun.reportCheckpoint(checkpoints.getSavedCursor());
            newRun.start();
        }
        if (run != null) {
            run.updateProducers();
        }
    }

    void poll(long now) {
        if (!runtime.tryBeginPoll(now, isBusy())) {
            return;
        }
        if (run == null) {
            applyCatalog();
        } else {
            stopAtOutputEnd();
        }
        if (run != null) {
            correction.recordFrontiers(
                    endpoint.monotonicNanos(),
                    getStableFrontier(),
                    getFeeds().getFirst().getLiveFrontier());
            runGuardedTask(run::poll);
        }
        if (closed) {
            return;
        }
        repairer.poll();
        recovery.poll(
                this,
                getStableFrontier(),
                !failure.isEmpty(),
                run == null ? lacksReleasedOutput() : run.isInputTrimmed(),
                run == null ? null : run.findCopySource());
        if (run == null
                && lacksReleasedOutput()
                && (recovery.hasNoPeerWithLaterState() || query.isContinuedAt(getLoggedFrontier()))) {
            getFeeds().getFirst().skipDamagedSpan(query.findReleasedEnd());
            announceLoggedOutput();
        }
        if ((run != null || unsavedCopy != null || isStateUsable()) && checkpoints.tryBeginSave(getStableFrontier())) {
            runWithStableState(this::saveCheckpoint);
        } else if (run == null && !checkpoints.isSaving()) {
            if (!isFinished) {
                idleState.discard();
            }
            checkpoints.saveOutputEnd(getLoggedFrontier(), this::onFailure);
        }
    }

    void announceLoggedOutput() {
        output.announceLoggedOutput();
    }

    /** Continues from a peer's state, which the output logs must reach, unless the stable lane has passed it. */
    void adoptState(Checkpoint copy) {
        announceLoggedOutput();
        if (run == null) {
            restoreState(copy);
        } else {
            run.adoptState(copy.cursor(), () -> restoreState(copy));
        }
    }

    /** Returns the state from which the run continues, or null. */
    private @Nullable RestoredState restoreState(Checkpoint copy) {
        if (copy.cursor() <= getStableFrontier()) {
            return null;
        }
        LOG.info("Copied the state of {} from a peer", getName());

        // An abandoned step may still use the old program.
        program = query.compile(step, program.identity());
        RestoredState state = createState(copy, run != null);
        unsavedCopy = state.isUsable() ? null : copy;
        getDigest().skipTo(copy.digest());
        checkpoints.requestCheckpoint();

        if (isFinished) {
            closeRun();
        }
        idleState = state;
        return isFinished ? null : state;
    }

    /** Returns whether this replica has a later state than the peer or, if it has stopped, more output. */
    boolean isAheadOf(ReplicaUpload.Request peer) {
        if (run == null) {
            return checkpoints.getSavedCursor() > peer.cursor()
                    || getLoggedFrontier() > Collections.min(peer.outputEnds());
        }
        return (peer.needsCheckpointAhead() ? checkpoints.getSavedCursor() : getStableFrontier()) > peer.cursor();
    }

    /** Returns the time up to which a peer copies the output together with {@code state}. */
    long findUploadEnd(Checkpoint state) {
        return run == null ? getLoggedFrontier() : state.cursor();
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
        List<Long> retainedFrom = getFeeds().stream()
                .map(feed -> Math.min(feed.getRetainedFrom(), getStableFrontier()))
                .toList();
        if (isStateUsable()) {
            return Checkpoint.capture(getStableState(), isFinished, getDigest(), retainedFrom);
        }
        if (closed || run != null) {
            return null;
        }
        Checkpoint saved = store.readCheckpoint();
        return saved == null
                ? Checkpoint.capture(
                        new RestoredState(query.compile(step, program.identity()), null, program.start()),
                        false,
                        new OutputDigest(0),
                        retainedFrom)
                : saved.withRetainedFrom(retainedFrom);
    }

    ClusterStatus.FragmentStatus getStatus() {
        Feed feed = store.getOutputs().getFirst();
        StageRun.Status status = run != null && stalledOn.isEmpty()
                ? run.getStatus()
                : new StageRun.Status(
                        FeedState.STALLED,
                        stalledOn.isEmpty()
                                ? feed.getMissingAtLiveFrontier()
                                : MissingInputs.mergeSilentInput(stalledOn));
        List<MissingInput> overdueOutput = output.getGate(0).describeOverdueOutput();
        if (status.state() == FeedState.STABLE && !overdueOutput.isEmpty()) {
            status = new StageRun.Status(FeedState.TENTATIVE, overdueOutput);
        }
        boolean isTrimmed = run != null && run.isInputTrimmed();
        return new ClusterStatus.FragmentStatus(
                id.queryId(),
                id.stage(),
                id.partition(),
                endpoint.name(),
                status.state(),
                feed.getStableFrontier(),
                feed.getLiveFrontier(),
                Math.min(
                        repairer.findUnresolvedDamageStart(),
                        run == null && unsavedCopy == null
                                ? checkpoints.getDurableEnd()
                                : checkpoints.getSavedCursor()),
                feed.getRetainedFrom(),
                status.missing(),
                getStableState().getStateBytes(),
                getStableState().getErrorCount(),
                isTrimmed ? ClusterStatus.FragmentStatus.TRIMMED_INPUT : failure,
                isFinished,
                finality.includesDeliveredOutput(
                        getLoggedFrontier(), run == null ? getLoggedFrontier() : getStableFrontier()),
                repairer.findUnresolvedDamageStart() != Timestamps.END,
                status.state() == FeedState.CORRECTING ? correction.estimateCorrection() : null);
    }

    @Override
    public List<Feed> getFeeds() {
        return store.getOutputs();
    }

    /** Returns null if the replica has stopped. */
    @Nullable
    StageRun findRun() {
        return run;
    }

    long estimateStateBytes() {
        return closed ? 0 : getStableState().getStateBytes();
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
        if (isFinished || (run == null && !query.isRunning()) || (run != null && run.isInputTrimmedEverywhere())) {
            return false;
        }
        if (run != null) {
            run.endStandby();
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
        return run != null && run.isBusy();
    }

    boolean isOverloaded() {
        return run != null && run.isOverloaded();
    }

    long takeBusyNanos() {
        return run == null ? 0 : run.takeBusyNanos();
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        closed = true;
        closeRun();
        recovery.close();
        repairer.close();
        output.close();
        store.close();
    }

    @Override
    public LiveBroadcaster getBroadcaster(int partition) {
        return output.getGate(partition).getBroadcaster();
    }

    @Override
    public Transfer createTransfer(Session session, int partition, Span span) {
        return new BacklogSender(
                        endpoint.scheduler(),
                        session,
                        openCursor(partition, span.from(), span.to(), output.getGate(partition)::labelFetchedSegment))
                ::onWritable;
    }

    BacklogSender.Cursor openCursor(int partition, long from, long to, Function<Segment, List<Segment>> labeler) {
        return new FeedCursor(
                store.getOutputs().get(partition),
                from,
                to,
                labeler,
                this::isClosed,
                time -> repairer.findLostEnd(partition, time),
                this::onFailure);
    }

    @Override
    public void publishStable(EncodedBucket encoded, long originNanos) {
        output.publishStable(encoded, originNanos);
    }

    @Override
    public void pushTentative(int partition, Segment segment, long originNanos, boolean isRevision) {
        output.getGate(partition).pushTentative(segment, originNanos, isRevision);
    }

    @Override
    public boolean confirm(Span span, long[] digests) {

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
                idleState.discard();
            }
            return;
        }
        LOG.warn("Restarting {} from its checkpoint: {}", getName(), error.getMessage());
        close();
    }

    @Override
    public boolean isStalled() {
        return !stalledOn.isEmpty();
    }

    @Override
    public void setStalledOn(List<MissingInput> cause) {
        stalledOn = cause;
        output.forEachBroadcaster(broadcaster -> broadcaster.setStalledOn(cause));
    }

    private String getName() {
        return program.identity().fragment();
    }

    /** After a failure, the pipeline may be in the middle of a step, or its last output may not have been logged. */
    private boolean isStateUsable() {
        return !closed
                && (run == null || !run.isStepRunning())
                && getStableState().isUsable()
                && store.getOutputs().stream().allMatch(feed -> feed.getStableFrontier() >= getStableFrontier());
    }

    private StableState getStableState() {
        return run == null ? idleState : run.getStableState();
    }

    private long getStableFrontier() {
        return getStableState().getOutputFrontier();
    }

    /** {@code task} must check {@link #isStateUsable}. */
    private void runWithStableState(Runnable task) {
        if (run == null) {
            runGuardedTask(task);
        } else {
            run.runWithStableState(() -> runGuardedTask(task));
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
        if (failure.isEmpty() && idleState.isUsable()) {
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
            idleState.discard();
            Checkpoint checkpoint = store.readCheckpoint();
            program = query.compile(step, program.identity());
            idleState = createState(checkpoint, true);
            getDigest().skipTo(checkpoint == null ? 0 : checkpoint.digest());
        } catch (RuntimeException exception) {
            onFailure(exception);
            return false;
        }
        failure = "";
        checkpoints.requestCheckpoint();
        output.announceFailure("");
        return true;
    }

    /** Returns the end of the stable output in the logs, which is ahead of the lane after a resume. */
    private long getLoggedFrontier() {
        return Math.max(
                getStableFrontier(),
                getFeeds().stream().mapToLong(Feed::getStableFrontier).min().orElseThrow());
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
        output.announceFailure("");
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
        closeRun();
        checkpoints.requestCheckpoint();
        if (!isFinished) {
            isFinished = true;
            idleState = new RestoredState(program, program.factory().create(), getLoggedFrontier());
        }
    }

    @Override
    public void setProducerFailure(@Nullable String reason) {
        output.announceFailure(Objects.requireNonNullElse(reason, ""));
        if (reason != null && (query.getEntry().dropped() || !query.isRunning())) {
            endRun();
        }
    }

    @Override
    public void onInputFailure(String reason) {
        fail(FailureEntry.Cause.ERROR, reason, Timestamps.BEGINNING);
    }

    @Override
    public void onInputLost(long ingestRetainedFrom) {
        if (recovery.hasNoPeerWithLaterState()) {
            fail(
                    FailureEntry.Cause.STATE_LOST,
                    getName() + " has no state after "
                            + Timestamps.format(getStableState().getCursor())
                            + ", and its input from that time is trimmed",
                    ingestRetainedFrom);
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
        closeRun();
        checkpoints.requestCheckpoint();
        setStalledOn(describeOwnAbsence());
        output.announceFailure(isAnnounced ? reason : "");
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

    /** Without {@code restoresState}, the state has only its frontier, and so takes no memory. */
    private RestoredState createState(@Nullable Checkpoint checkpoint, boolean restoresState) {
        if (checkpoint == null) {
            return new RestoredState(program, null, program.start());
        }
        // The node's copy of the catalog may not show yet that the query has ended.
        isFinished |= checkpoint.state().getSize() == 0;
        if (!isFinished && !restoresState) {
            RestoredState state = new RestoredState(program, null, checkpoint.cursor());
            state.discard();
            return state;
        }
        return new RestoredState(
                program,
                isFinished ? program.factory().create() : program.factory().restore(new WireReader(checkpoint.state())),
                checkpoint.cursor());
    }

    private void closeRun() {
        StageRun closedRun = run;
        if (closedRun != null) {
            run = null;
            idleState = closedRun.close();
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
                            : Checkpoint.capture(getStableState(), isFinished, getDigest(), retainedFrom),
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
        if (run != null) {
            run.reportCheckpoint(cursor);
        }
    }
}
