package org.australis.dataflow.head;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.chain.EventLog;
import org.australis.dataflow.chain.LaneEvent;
import org.australis.dataflow.chain.LocalReplica;
import org.australis.dataflow.chain.PlanGraph;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.step.Bucket;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.engine.plan.OutputGrid;
import org.australis.engine.plan.QueryPlan;
import org.jspecify.annotations.Nullable;

/** The lanes of one tree at its head. They run only scans, and the stable lane of their {@link LaneSet} is the root, which never steps. */
final class ScanLanes implements LaneHooks, LocalReplica.TreeDriver {
    /** A lane as the stages know it. */
    private static final class AnnouncedLane {
        final int number;
        Label label = Label.STABLE;

        AnnouncedLane(int number) {
            this.number = number;
        }
    }

    private final HeadContext context;
    private final PlanGraph graph;
    private final EventLog log;
    private final SUnion union;
    private final LaneDriver driver;
    private final LaneSet lanes;
    private final ChainedRun replica;
    private final Runnable tickListener;
    private final long rootTime;
    private final boolean hasStableRoot;
    private final boolean isSuccessor;
    private final RootWarmUp rootWarmUp;
    private final Map<Lane, AnnouncedLane> announcedLanes = new HashMap<>();
    private int nextLaneNumber = LaneEvent.STABLE_ROOT + 1;
    private long outputFrontier = Timestamps.BEGINNING;
    private long resultFrontier = Timestamps.BEGINNING;
    private boolean isNeeded;
    private boolean allowsSnapshots;
    private boolean isPaused;
    private boolean hasOmittedRootInput;
    private boolean isClosed;

    /** {@code root} has output from {@code outputFrom} on. Unless {@code hasStableRoot}, it lacks all earlier input. A successor first catches up. */
    ScanLanes(
            ChainedRun replica,
            LaneOperators root,
            long outputFrom,
            boolean hasStableRoot,
            boolean isSuccessor,
            RootWarmUp rootWarmUp,
            EventLog log) {
        this.isSuccessor = isSuccessor;
        this.rootWarmUp = rootWarmUp;
        context = replica.context;
        this.replica = replica;
        DeployedQuery query = replica.query;
        OriginTimeline timeline = replica.union.getTimeline();
        this.log = log;
        this.hasStableRoot = hasStableRoot;
        graph = new PlanGraph(query.getEntry().plan());
        rootTime = root.getStageCursor();
        HeadProgram program = root.getProgram();
        union = new SUnion(
                context.input(),
                query,
                program.listScanIndexes(),
                timeline.getDeadlineNanos(),
                context.ticker()::requestTick,
                this);
        if (isSuccessor && !hasStableRoot) {
            union.getInputs().limitHistory(root.listScanCursors());
        }
        driver = new LaneDriver(
                context,
                union,
                program,
                OutputGrid.find(graph.plan()),
                new LaneState(new Lane(program.getMaxLookback(), rootTime, outputFrom), root, 0),
                replica.output);
        lanes = driver.getStates().getLanes();
        if (isSuccessor) {
            lanes.beginCatchUp();
        }
        announcedLanes.put(
                lanes.getStableLane(),
                new AnnouncedLane(hasStableRoot ? LaneEvent.STABLE_ROOT : LaneEvent.EMPTY_STATE));
        if (!hasStableRoot) {
            lanes.addStreams(union.getStreams(), Timestamps.BEGINNING);
            driver.getStates()
                    .getStableState()
                    .setLabeler(new AbsenceLabeler(
                            program,
                            program.getScans().stream()
                                    .map(scan -> scan.program().start())
                                    .toList()));
        }
        // New readers report only the live input of the last seconds, so the input before that is due at once.
        long dueEnd = timeline.findLastSentBy(
                timeline.getOverdueFrontier(), context.environment().clock().monotonicNanos() - LaneSet.HORIZON / 4);
        lanes.recordDeadline(union.getStreams(), timeline.getLiveFrom(), dueEnd);
        tickListener = () -> {
            driver.updateLanes();
            confirmOutput();
        };
        context.ticker().addListener(tickListener);
        context.ticker().requestTick();
    }

    /** See {@link SUnion#tryUpdateStreams}. The lanes end if they cannot continue. */
    void updateStreams() {
        if (!isClosed && !driver.tryUpdateStreams()) {
            close();
        }
    }

    long countStateBytes() {
        return isClosed ? 0 : driver.getStates().measureMemory().countBytes();
    }

    @Override
    public long getRootTime() {
        return rootTime;
    }

    @Override
    public void setDemand(boolean newIsNeeded, boolean newAllowsSnapshots, long frontier) {
        allowsSnapshots = newAllowsSnapshots;
        // A correction that no input blocks supplies the history itself.
        isNeeded = newIsNeeded && (!hasStableRoot || !isCatchingUp() || replica.isBlocked() || replica.awaitsSource());
        // The stages' roots have all input before the root time, so the scans must read it too.
        isNeeded &= !hasStableRoot || !isCatchingUp() || union.getStableFrontier() >= rootTime;
        resultFrontier = frontier;
    }

    @Override
    public boolean isOutdated() {
        if (lanes.getLookback() <= LaneSet.HORIZON || isCatchingUp()) {
            return false;
        }
        if (!hasStableRoot) {
            return !isSuccessor && lanes.getForemostLane().getLookbackStart() < rootTime;
        }
        Lane historyLane = lanes.findHistoryLane();
        long stableFrontier = replica.lanes.getStableLane().getFrontier();
        return historyLane != null
                && stableFrontier >= Timestamps.add(historyLane.getFrontier(), LaneSet.HORIZON)
                && union.getStableFrontier() < Timestamps.add(stableFrontier, LaneSet.HORIZON)
                && (lanes.isRefreshing() || replica.driver.isStableLaneBlocked());
    }

    @Override
    public boolean isCatchingUp() {
        return lanes.isCatchingUp();
    }

    @Override
    public boolean hasFixedRoot() {
        return hasStableRoot;
    }

    @Override
    public boolean allowsSnapshots() {
        return allowsSnapshots;
    }

    @Override
    public long getResultFrontier(long stableFrontier) {
        return resultFrontier;
    }

    @Override
    public boolean isReplayWaiting(Lane root) {
        return replica.lanes.isStableLaneLate() && replica.lanes.getStableLane().isBetweenSteps();
    }

    @Override
    public void resumeSteps() {
        if (isPaused && isNeeded && log.isWritable()) {
            isPaused = false;
            context.ticker().requestTick();
        }
    }

    @Override
    public boolean hasEnded() {
        return isClosed || hasOmittedRootInput;
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            context.ticker().removeListener(tickListener);
            driver.close();
            union.getInputs().close();
        }
    }

    @Override
    public long limitStep(Lane lane, long limit) {
        if (!hasOmittedRootInput
                && rootWarmUp.isOmittedBy(lane, union.getInputs().getIndex())) {
            hasOmittedRootInput = true;
            replica.recordOmittedRootInput();
        }
        isPaused = !isNeeded || !log.isWritable() || hasOmittedRootInput;
        return isPaused || lane.equals(lanes.getStableLane()) ? Timestamps.BEGINNING : limit;
    }

    @Override
    public void onFork(@Nullable Lane parent, LaneState child) {
        announcedLanes.put(child.getLane(), new AnnouncedLane(nextLaneNumber));
        log.appendEvent(new LaneEvent.Fork(
                nextLaneNumber++,
                parent == null ? LaneEvent.EMPTY_STATE : getAnnouncedLane(parent).number,
                child.getCursor()));
    }

    @Override
    public void onDiscard(Lane lane) {
        log.appendEvent(new LaneEvent.Discard(getAnnouncedLane(lane).number));
        announcedLanes.remove(lane);
    }

    @Override
    public void onScanOutput(LaneState state, @Nullable EncodedBucket labeledSpan, ErrorCounts errors) {
        List<EncodedBucket> buckets = state.getOperators().takeScanOutput();
        if (buckets.isEmpty()) {
            return;
        }
        List<LaneEvent.Rows> rows = new ArrayList<>();
        for (int port = 0; port < buckets.size(); port++) {
            rows.addAll(graph.addressRows(
                    new QueryPlan.StageInput(
                            true, state.getProgram().getScans().get(port).index()),
                    0,
                    buckets.get(port)));
        }
        Bucket span = buckets.getFirst().bucket();
        long originNanos = driver.findOrigin(span, outputFrontier);
        AnnouncedLane lane = getAnnouncedLane(state.getLane());
        Label label = labeledSpan == null ? lane.label : labeledSpan.bucket().label();
        log.appendEvent(new LaneEvent.Step(
                lane.number,
                span.to(),
                labeledSpan == null,
                originNanos,
                label.equals(lane.label) ? null : label,
                countScanErrorsByStage(state.getProgram(), errors),
                rows));
        // The labels of an empty successor do not name the input that it has left out as too old to matter.
        if (labeledSpan != null && (hasStableRoot || !isSuccessor)) {
            driver.getConfirmer().recordTentativeOutput(lane.number, state, labeledSpan, errors);
        }
        lane.label = label;
        outputFrontier = Math.max(outputFrontier, span.to());
    }

    /** Each stage counts the errors of its own scans, whether it confirms this step or computes the span again. */
    private List<Long> countScanErrorsByStage(HeadProgram program, ErrorCounts errors) {
        if (errors.scanErrorCount() == 0) {
            return List.of();
        }
        long[] counts = new long[graph.plan().stages().size()];
        for (int port = 0; port < program.getScans().size(); port++) {
            int stage = graph.findConsumer(
                    new QueryPlan.StageInput(true, program.getScans().get(port).index()));
            counts[stage] += errors.scanErrorCounts().get(port);
        }
        return Arrays.stream(counts).boxed().toList();
    }

    private void confirmOutput() {
        ConfirmableOutput confirmable = driver.getConfirmer().getConfirmable();
        ConfirmableOutput.Entry entry = confirmable.findFirstFrom(Timestamps.BEGINNING);
        List<LaneEvent.Confirm> events = new ArrayList<>();
        while (!isClosed && entry != null && entry.to() <= union.getStableFrontier() && entry.isVouched()) {
            boolean continuesLast = !events.isEmpty()
                    && events.getLast().lane() == entry.laneNumber()
                    && events.getLast().to() == entry.from();
            long from = continuesLast ? events.removeLast().from() : entry.from();
            events.add(new LaneEvent.Confirm(entry.laneNumber(), from, entry.to()));
            confirmable.removeFirst();
            entry = confirmable.findFirstFrom(Timestamps.BEGINNING);
        }
        events.forEach(log::appendEvent);
    }

    private AnnouncedLane getAnnouncedLane(Lane lane) {
        return Objects.requireNonNull(announcedLanes.get(lane));
    }
}
