package org.australis.dataflow.head;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.chain.PlanFragment;
import org.australis.dataflow.chain.PlanGraph;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.input.ScanReader;
import org.australis.dataflow.replay.ReplayService;
import org.australis.dataflow.stage.RestoredState;
import org.australis.dataflow.stage.StableState;
import org.australis.dataflow.stage.StageOutput;
import org.australis.dataflow.stage.StageRun;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.dataflow.step.LaneMemory;
import org.australis.engine.plan.OutputGrid;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a query with a single fragment: its SUnion, its scans and its stage. It derives the replica's status from the lanes. */
sealed class Head implements StageRun, LaneMemory.Holder, LaneHooks permits ChainedRun {
    private static final Logger LOG = LoggerFactory.getLogger(Head.class);

    final HeadContext context;
    final DeployedQuery query;
    final StageOutput output;
    private final PlanFragment fragment;
    private final MissingInput identity;
    final SUnion union;
    final LaneDriver driver;
    final LaneStates states;
    final LaneSet lanes;
    private final Runnable tickListener;

    /** The stable frontier of a restored state, which may be of any age, or {@code BEGINNING}. */
    private final long restoredFrontier;

    private @Nullable StableReplay replay;
    private boolean isClosed;

    Head(
            HeadContext context,
            DeployedQuery query,
            PlanFragment fragment,
            FragmentProgram stage,
            StableState state,
            StageOutput output) {
        this.context = context;
        this.query = query;
        this.fragment = fragment;
        this.output = output;
        identity = stage.identity();
        restoredFrontier = state.getOutputFrontier() > stage.start() ? state.getOutputFrontier() : Timestamps.BEGINNING;
        HeadProgram program = state instanceof LaneState previous
                ? previous.getProgram()
                : HeadProgram.compileScans(query, fragment, stage);
        union = new SUnion(
                context.input(),
                query,
                program.listScanIndexes(),
                findDeadlineNanos(query.getEntry(), fragment.stage()),
                context.ticker()::requestTick,
                this);
        driver = new LaneDriver(
                context, union, program, OutputGrid.find(query.getEntry().plan()), state, output);
        states = driver.getStates();
        lanes = states.getLanes();
        tickListener = this::runTick;
    }

    /** Lets a stage that reads only scans leave its backlog to jobs and peers. Call it before {@link #start}. */
    Head enableReplay(ReplayService service) {
        if (query.getStage(fragment.stage()).inputs().stream().allMatch(QueryPlan.StageInput::scan)) {
            FragmentId id = new FragmentId(query.getEntry().id(), fragment.stage(), fragment.partition());
            replay = new StableReplay(service, context.environment().timeouts(), query, id, union, driver);
            driver.setReplay(replay);
        }
        return this;
    }

    @Override
    public void start() {
        context.resources().memory().addHolder(this);
        context.ticker().addListener(tickListener);
        context.ticker().requestTick();
    }

    @Override
    public void poll() {
        context.ticker().requestTick();
        List<MissingInput> stallCause =
                isOutputSuspended() ? List.of(identity.withCause(MissingInput.Cause.ABSENT)) : findStallCause();
        if (stallCause != null) {
            output.setStalledOn(stallCause);
        }
        if (isInputTrimmedEverywhere()) {
            output.onInputLost(union.getInputs().getReaders().stream()
                    .mapToLong(ScanReader::findRetainedFrom)
                    .reduce(Timestamps.BEGINNING, Math::max));
        }
    }

    @Override
    public void setInputInterval(long intervalNanos) {
        for (ScanReader reader : union.getInputs().getReaders()) {
            reader.setReportInterval(intervalNanos);
        }
    }

    @Override
    public boolean isOutdated() {
        return !union.getInputs().getReaders().isEmpty() && union.isOutdated();
    }

    @Override
    public boolean tryUpdateStreams() {
        return driver.tryUpdateStreams();
    }

    /** The readers follow the catalog themselves, but the end of the output may have moved. */
    @Override
    public void updateProducers() {
        context.ticker().requestTick();
    }

    @Override
    public void reportCheckpoint(long cursor) {
        union.getInputs()
                .getReaders()
                .forEach(reader -> reader.reportCheckpoint(fragment.stage(), fragment.partition(), cursor));
    }

    @Override
    public StableState getStableState() {
        return states.getStableState();
    }

    @Override
    public boolean isStepRunning() {
        return driver.getExecutor().isRunning(states.getStableState());
    }

    @Override
    public void runWithStableState(Runnable task) {
        driver.runWithStableState(task);
    }

    @Override
    public void adoptState(long cursor, Supplier<@Nullable RestoredState> restorer) {
        RestoredState state = restorer.get();
        if (state != null) {
            states.replaceStableState(HeadProgram.compileScans(query, fragment, state.getProgram()), state);
            if (replay != null) {
                replay.recordInstallation();
            }
            context.ticker().requestTick();
        }
    }

    @Override
    public @Nullable String findCopySource() {
        return replay == null ? null : replay.findCopySource();
    }

    @Override
    public void endStandby() {
        if (replay != null) {
            replay.endStandby();
        }
    }

    @Override
    public boolean isInputTrimmed() {
        return isNeededInputRefused(ScanReader::isTrimmed);
    }

    @Override
    public boolean isInputTrimmedEverywhere() {
        return isNeededInputRefused(ScanReader::isTrimmedEverywhere);
    }

    @Override
    public Status getStatus() {
        if (lanes.getLanes().size() > 1) {
            return new Status(
                    driver.isStableLaneBlocked() ? FeedState.TENTATIVE : FeedState.CORRECTING,
                    output.getFeeds().getFirst().getMissingAtLiveFrontier());
        }
        return isBehind()
                ? new Status(
                        FeedState.CORRECTING,
                        List.of(identity.withSince(getStableState().getOutputFrontier())))
                : new Status(FeedState.STABLE, List.of());
    }

    @Override
    public long findInputOriginNanos() {
        return union.getNewestOriginNanos();
    }

    @Override
    public boolean isOverloaded() {
        return driver.getPolicy().isOverloaded();
    }

    @Override
    public long takeBusyNanos() {
        return driver.getExecutor().takeLoopNanos();
    }

    @Override
    public StableState close() {
        isClosed = true;
        context.ticker().removeListener(tickListener);
        context.resources().memory().removeHolder(this);
        if (replay != null) {
            replay.close();
        }
        StableState state = driver.close();
        union.getInputs().close();
        return state;
    }

    @Override
    public long getStableBytes() {
        return getStableState().getStateBytes();
    }

    @Override
    public LaneMemory.Usage measureTentativeState() {
        return states.measureMemory();
    }

    @Override
    public void discardTrailingLane() {
        lanes.abandonTrailingLane();
    }

    @Override
    public void discardTentativeState() {
        LOG.warn(
                "Discarding {} bytes of tentative state of {}: the node lacks memory",
                measureTentativeState().countBytes(),
                identity.fragment());
        lanes.suspendForks(lanes.getForemostLane().getFrontier());
        states.discardTentativeLanes();
    }

    /** The stable state is not in doubt, so the replica restarts and the query does not fail. */
    @Override
    public void onMemoryFailure(RuntimeException error) {
        output.onFailure(new AustralisException(
                AustralisException.Code.UNAVAILABLE, "its tentative state is inconsistent: " + error, error));
    }

    void runTick() {
        driver.updateLanes();
    }

    boolean isClosed() {
        return isClosed;
    }

    /** See {@link ScanInputs#findStallCause}. */
    @Nullable
    List<MissingInput> findStallCause() {
        return union.getInputs().findStallCause(getStableState().getOutputFrontier());
    }

    /** Returns whether no output is produced although input arrives: one step outlasts {@code max_delay}, or a tentative one has failed. */
    private boolean isOutputSuspended() {
        return lanes.isOutputSuspended()
                || driver.getExecutor().getRunningNanos(states.getState(lanes.getForemostLane()))
                        > query.getEntry().maxDelayNanos();
    }

    /** Returns whether the stable lane lacks evidence that its output is current. */
    boolean isBehind() {
        long frontier = getStableState().getOutputFrontier();
        return frontier != Timestamps.END
                && driver.getNewestOutputOriginNanos()
                        <= getNowNanos() - query.getEntry().maxDelayNanos()
                && (frontier < union.getStableFrontier()
                        || lanes.isStableLaneLate()
                        || union.getDeadlines().isBacklog(frontier)
                        || (frontier == restoredFrontier && frontier != Timestamps.BEGINNING));
    }

    private boolean isNeededInputRefused(BiPredicate<ScanReader, Long> isRefused) {
        LaneState stable = states.getStableState();
        List<ScanReader> readers = union.getInputs().getReaders();
        return !isClosed
                && stable.getLane().getState() == Lane.State.FETCHING
                && IntStream.range(0, readers.size())
                        .anyMatch(port -> isRefused.test(
                                readers.get(port), stable.getOperators().getScanCursor(port)));
    }

    long getNowNanos() {
        return context.environment().clock().monotonicNanos();
    }

    /** A head takes the whole wait for every stage that reads one of its scans. */
    private static long findDeadlineNanos(QueryEntry query, int stage) {
        PlanGraph graph = new PlanGraph(query.plan());
        return graph.listHeadScans(stage).stream()
                .mapToLong(scan -> query.stages()
                        .get(graph.findConsumer(new QueryPlan.StageInput(true, scan)))
                        .deadlineNanos())
                .reduce(query.stages().get(stage).deadlineNanos(), Math::min);
    }
}
