package org.australis.dataflow.head;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.chain.ChainHost;
import org.australis.dataflow.chain.ChainMember;
import org.australis.dataflow.chain.EventLog;
import org.australis.dataflow.chain.LaneEvent;
import org.australis.dataflow.chain.LocalReplica;
import org.australis.dataflow.chain.PendingOutput;
import org.australis.dataflow.chain.PlanFragment;
import org.australis.dataflow.chain.PlanGraph;
import org.australis.dataflow.chain.Timeliness;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.input.InputRows;
import org.australis.dataflow.input.Provenance;
import org.australis.dataflow.stage.ProducerFeeds;
import org.australis.dataflow.stage.StableState;
import org.australis.dataflow.stage.StageOutput;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.dataflow.step.LaneMemory;
import org.australis.engine.plan.QueryPlan;
import org.australis.ingest.log.StreamSet;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.jspecify.annotations.Nullable;

/**
 * One run of a fragment in a plan with several. Its own lanes are only the stable one, which reads committed table rows and the stable
 * output of the producing stages. Its {@link ChainMember} runs the tentative lanes.
 */
final class ChainedRun extends Head implements LocalReplica, ProducerFeeds.Listener {
    /** A stable lane that is further behind the commits lacks processing time, not input. */
    private static final long MAX_COMMIT_LAG = LaneSet.HORIZON / 8;

    /** The stable lanes of the other fragments can be this far ahead, in event time, when the offer of a tree reaches them. */
    private static final long ROOT_MARGIN = LaneSet.HORIZON / 8;

    /** After a wait of this many session timeouts beside a timely stream, a source counts as lagging at any speed. */
    private static final int SLOW_SOURCE_TIMEOUT_COUNT = 3;

    /** That of the producers' rows, which are stable. */
    private static final Provenance STABLE_PROVENANCE = new Provenance() {
        @Override
        public boolean vouchesFor(long to) {
            return true;
        }

        @Override
        public boolean canVouchFor(long to) {
            return true;
        }
    };

    private final ProducerFeeds producers;
    private final ChainMember member;
    private final HeadProgram scanProgram;
    private final int ownScanCount;
    private final boolean hasProducers;
    private final boolean isLastStage;
    private final List<ScanLanes> trees = new ArrayList<>();
    private final TimelinessRule timelinessRule = new TimelinessRule();
    private final LagDetector lag;

    private boolean hasScanInput;

    /** Since when, at each poll, the stable lane has kept up with the commits and some stream has lacked the overdue input. */
    private long waitStartNanos = Long.MAX_VALUE;

    /** Like {@link #waitStartNanos}, if another stream has also been committed in time. */
    private long partialWaitStartNanos = Long.MAX_VALUE;

    /** Whether the stable lane must pause between two steps, so that a tree can fork its scans. */
    private boolean isRootAwaited;

    /** The stable frontier at which a tree last ended because it had omitted some of its {@link RootWarmUp}. */
    private long omittedRootFrontier = Timestamps.END;

    ChainedRun(
            HeadContext context,
            ChainHost chains,
            DeployedQuery query,
            PlanFragment fragment,
            FragmentProgram stage,
            StableState state,
            StageOutput output) {
        super(context, query, fragment, stage, state, output);
        producers = new ProducerFeeds(
                chains.getEndpoint(), query, fragment.stage(), fragment.partition(), state.getCursor(), this);
        member = chains.createMember(query, fragment, stage, this);
        scanProgram = states.getStableState()
                .getProgram()
                .omitStage(new PlanGraph(query.getEntry().plan()));
        lag = new LagDetector(context.environment().timeouts().sessionTimeoutNanos());
        isLastStage = fragment.stage() == query.getEntry().stages().size() - 1;
        List<QueryPlan.StageInput> inputs = query.getStage(fragment.stage()).inputs();
        ownScanCount = (int) inputs.stream().filter(QueryPlan.StageInput::scan).count();
        hasProducers = ownScanCount < inputs.size();
    }

    @Override
    public void poll() {
        producers.poll();
        producers.advanceTo(getStableState().getCursor());
        super.poll();
        if (!isClosed()) {
            boolean isWaiting = lacksInput()
                    && union.getStableFrontier()
                            <= Timestamps.add(lanes.getStableLane().getFrontier(), MAX_COMMIT_LAG)
                    && !findUnavailableStreams(union.getTimeline().getOverdueFrontier())
                            .isEmpty();
            waitStartNanos = isWaiting ? Math.min(waitStartNanos, getNowNanos()) : Long.MAX_VALUE;
            partialWaitStartNanos =
                    isWaiting && hasTimelyStream() ? Math.min(partialWaitStartNanos, getNowNanos()) : Long.MAX_VALUE;
            lag.recordFrontier(union.getStableFrontier(), getNowNanos());
            member.poll();
            output.setProducerFailure(producers.findFailure(getStableState().getOutputFrontier()));
        }
    }

    @Override
    public boolean tryUpdateStreams() {
        if (!super.tryUpdateStreams()) {
            return false;
        }
        trees.forEach(ScanLanes::updateStreams);
        return true;
    }

    @Override
    public void updateProducers() {
        super.updateProducers();
        producers.updateReplicas();
        member.updateReplicas();
    }

    @Override
    public void reportCheckpoint(long cursor) {
        super.reportCheckpoint(cursor);
        producers.reportCheckpoint(cursor);
    }

    @Override
    public boolean isInputTrimmed() {
        return super.isInputTrimmed() || producers.isTrimmed();
    }

    @Override
    public boolean isInputTrimmedEverywhere() {
        return super.isInputTrimmedEverywhere() || (!isClosed() && producers.isTrimmedEverywhere());
    }

    @Override
    public Status getStatus() {
        Label label = member.findNewestLabel();
        Feed feed = output.getFeeds().getFirst();
        boolean hasPublished = isLastStage && feed.getLiveFrontier() > feed.getStableFrontier();
        if (!label.isStable() || hasPublished) {
            return new Status(
                    driver.isStableLaneBlocked() ? FeedState.TENTATIVE : FeedState.CORRECTING,
                    hasPublished ? feed.getMissingAtLiveFrontier() : label.missing());
        }
        return super.getStatus();
    }

    @Override
    public long findInputOriginNanos() {
        return Math.max(super.findInputOriginNanos(), producers.findInputOriginNanos());
    }

    @Override
    public boolean isOverloaded() {
        return super.isOverloaded() || member.hasOverdueStep();
    }

    @Override
    public StableState close() {
        member.close();
        producers.close();
        return super.close();
    }

    @Override
    public LaneMemory.Usage measureTentativeState() {
        return member.measureMemory(states.getStableState().getFootprints())
                .add(new LaneMemory.Usage(
                        trees.stream().mapToLong(ScanLanes::countStateBytes).sum(), 0, 0));
    }

    @Override
    public void discardTentativeState() {
        super.discardTentativeState();
        member.refuseTrees();
        trees.forEach(ScanLanes::close);
    }

    @Override
    public boolean allowsForks() {
        return false;
    }

    @Override
    public long getWarmUpDuration() {
        return scanProgram.getMaxLookback() <= LaneSet.HORIZON ? scanProgram.getMaxLookback() : LaneSet.HORIZON / 2;
    }

    @Override
    public long getProducerFrontier() {
        return producers.getStableFrontier();
    }

    @Override
    public long limitStep(Lane lane, long limit) {
        if (isRootAwaited && getTimeliness() == Timeliness.BLOCKED && !hasAllInput()) {
            return Timestamps.BEGINNING;
        }
        // As in a single fragment, a replay slows to one step per deadline while the tentative lanes are late.
        if (!isCurrent()
                && member.hasOverdueStep()
                && getNowNanos() - lane.getLastStepNanos() < union.getTimeline().getDeadlineNanos()) {
            return Timestamps.BEGINNING;
        }
        long cursor = getStableState().getCursor();
        long frontier = getStableState().getOutputFrontier();
        long end = Math.min(
                limit,
                Math.min(
                        member.findRootLimit(frontier),
                        Math.max(frontier, member.findPeerFrontier(this::mustWaitForPeer))));
        return end <= cursor
                ? end
                : producers.findStepEnd(
                        cursor,
                        end,
                        states.getStableState().getProgram().getStage().stepRowCount());
    }

    @Override
    public Map<Integer, InputRows> readProducerRows(StepPlan plan) {
        LaneState stable = states.getStableState();
        Map<Integer, InputRows> rowsByPort = new TreeMap<>();
        if (stable.getCursor() < plan.limit()) {
            producers.advanceTo(stable.getCursor());
            producers
                    .read(stable.getCursor(), plan.limit())
                    .forEach((port, segments) -> rowsByPort.put(
                            stable.getProgram().getScans().size() + port,
                            new InputRows(
                                    plan.limit(),
                                    segments.stream()
                                            .mapToLong(Segment::getRowCount)
                                            .sum(),
                                    () -> segments.stream()
                                            .flatMap(segment -> segment.decodeParts().stream())
                                            .toList(),
                                    STABLE_PROVENANCE)));
        }
        return rowsByPort;
    }

    @Override
    public Condition getCondition() {
        return new Condition(
                getTimeliness(), output.isStalled(), hasScanInput, hasAllInput(), lacksInput(), hasSteadyLag());
    }

    private Timeliness getTimeliness() {
        if (!lanes.isStableLaneLate()) {
            timelinessRule.reset();
            return super.isBehind() ? Timeliness.DELAYED : Timeliness.CURRENT;
        }
        if (driver.getPolicy().wasRecentlyStarved()) {
            timelinessRule.recordStarvation();
        }
        Lane stable = lanes.getStableLane();
        return timelinessRule.classifyLateness(
                getNowNanos(),
                stable.getFrontier(),
                union.getTimeline().getOverdueFrontier(),
                lacksInput() || stable.getState() == Lane.State.FETCHING,
                isBlocked());
    }

    /** Returns whether the stable lane is late for lack of input, so that no processing time would make it current. */
    boolean isBlocked() {
        return (lacksInput() && driver.isStableLaneBlocked()) || hasSteadyLag();
    }

    /** Commits that are much slower than time can show a shortage of processing time at the ingest members, unless other streams commit in time. */
    private boolean hasSteadyLag() {
        long timeoutNanos =
                SLOW_SOURCE_TIMEOUT_COUNT * context.environment().timeouts().sessionTimeoutNanos();
        return awaitsSource() && (lag.isLagging() || partialWaitStartNanos < getNowNanos() - timeoutNanos);
    }

    @Override
    public boolean followsLaggingSource() {
        return awaitsSource() && !driver.isStableLaneBlocked();
    }

    @Override
    public boolean awaitsSource() {
        return waitStartNanos < getNowNanos() - context.environment().timeouts().sessionTimeoutNanos();
    }

    private boolean hasTimelyStream() {
        long dueFrontier = union.getTimeline().getOverdueFrontier();
        return union.getInputs().getReaders().stream()
                .anyMatch(
                        reader -> !StreamSet.isSubset(reader.getStreams(), reader.findUncommittedStreams(dueFrontier)));
    }

    private boolean lacksInput() {
        return union.getStableFrontier() < union.getTimeline().getOverdueFrontier();
    }

    @Override
    public boolean hasUnreachableStream() {
        OriginTimeline timeline = union.getTimeline();
        long dueFrontier = timeline.getOverdueFrontier();
        long earlierFrontier = timeline.findLastSentBy(
                timeline.getLiveFrom(),
                getNowNanos() - context.environment().timeouts().sessionTimeoutNanos());
        return lacksInput()
                && findUnavailableStreams(dueFrontier)
                        .intersects(findUnavailableStreams(Math.min(earlierFrontier, dueFrontier)));
    }

    /** Returns the streams of which no reachable member has the instant before {@code end}. */
    private StreamSet findUnavailableStreams(long end) {
        return end == Timestamps.BEGINNING
                ? StreamSet.EMPTY
                : union.findCoverage(end - 1, end).unavailable();
    }

    private boolean hasAllInput() {
        return union.getStableFrontier() >= query.findOutputEnd();
    }

    @Override
    public boolean isCurrent() {
        return member.isCurrent();
    }

    @Override
    public void resumeStableLane() {
        union.onChange();
    }

    @Override
    public @Nullable TreeDriver tryStartTree(
            boolean hasStableRoot, boolean isSuccessor, IntPredicate scanFilter, EventLog log) {
        LaneState stable = states.getStableState();

        long outputFrom = hasStableRoot
                ? findRootTime(isSuccessor)
                : union.getDeadlines()
                        .findStartOfInputAfter(getNowNanos() - query.getEntry().maxDelayNanos());
        isRootAwaited = hasStableRoot ? stable.isStepStarted() : isRootAwaited;
        if (hasStableRoot ? isRootAwaited : outputFrom == Timestamps.END) {
            return null;
        }
        HeadProgram selectedScans = scanProgram.selectScans(scanFilter);
        LaneOperators root;
        if (hasStableRoot) {
            root = stable.getOperators().forkScans(scanProgram, outputFrom);
        } else if (isSuccessor) {
            root = LaneOperators.createForHistory(
                    selectedScans, query.getEntry().plan(), outputFrom);
        } else {
            root = LaneOperators.createEmpty(
                    selectedScans, outputFrom, Timestamps.subtract(outputFrom, getWarmUpDuration()));
        }
        trees.removeIf(ScanLanes::hasEnded);
        RootWarmUp warmUp = hasStableRoot ? computeRootWarmUp(outputFrom) : RootWarmUp.NONE;
        trees.add(new ScanLanes(this, root, outputFrom, hasStableRoot, isSuccessor, warmUp, log));
        return trees.getLast();
    }

    @Override
    public RootInput classifyRootInput() {
        long frontier = getStableState().getOutputFrontier();
        RootWarmUp warmUp = computeRootWarmUp(frontier);
        if (warmUp.hasGap(union.getInputs(), LaneInput.Coverage::unavailable)) {
            return RootInput.UNAVAILABLE;
        }
        return frontier == omittedRootFrontier
                        || (scanProgram.getMaxLookback() > LaneSet.HORIZON
                                && warmUp.hasGap(union.getInputs(), LaneInput.Coverage::unbuffered))
                ? RootInput.HISTORY
                : RootInput.READY;
    }

    void recordOmittedRootInput() {
        omittedRootFrontier = getStableState().getOutputFrontier();
    }

    private RootWarmUp computeRootWarmUp(long rootTime) {
        return RootWarmUp.compute(
                union.getInputs().getIndex(), states.getStableState().getOperators(), scanProgram, rootTime);
    }

    /** A tree that need not serve the live input at once has its root where no stable lane that follows a lagging source has been yet. */
    private long findRootTime(boolean isSuccessor) {
        long frontier = getStableState().getOutputFrontier();
        return isSuccessor && followsLaggingSource() ? Timestamps.add(frontier, ROOT_MARGIN) : frontier;
    }

    @Override
    public void addPendingInput(Span span, Label label, List<LaneEvent.Rows> input) {
        for (LaneEvent.Rows rows : input) {
            producers.addTentativeSegment(
                    rows.port(), rows.producerPartition(), rows.segment().withMissing(label.missing()));
        }
        producers.fillTentativeGaps(span, label);
    }

    @Override
    public void addPendingOutput(
            EncodedBucket bucket, PendingOutput pending, long scanErrorCount, long stageErrorCount) {
        // The last stage stores its output when it publishes it.
        for (int partition = 0; !isLastStage && partition < bucket.segments().size(); partition++) {
            Feed feed = output.getFeeds().get(partition);
            if (bucket.bucket().from() >= feed.getStableFrontier()) {
                TentativePublisher.storeSegment(feed, bucket.segments().get(partition));
            }
        }
        driver.getConfirmer().recordPendingOutput(pending, bucket, new ErrorCounts(scanErrorCount, stageErrorCount));
    }

    @Override
    public void publishTentative(EncodedBucket bucket, long originNanos) {
        TentativePublisher.publishBucket(output, bucket, originNanos);
    }

    @Override
    public void onLiveSpan(long from, long to, long originNanos) {
        union.addProducerSpan(from, to, originNanos);
    }

    /** If each stage waited for its next poll, the subscriber of a long chain would time out before the announcement arrives. */
    @Override
    public void onInputOrigin() {
        output.announceInput(findInputOriginNanos());
    }

    @Override
    public void onChange() {
        union.onChange();
    }

    @Override
    public void onFailure(RuntimeException error) {
        output.onFailure(error);
    }

    @Override
    void runTick() {
        super.runTick();
        if (!hasProducers && !isClosed()) {
            member.announceCommittedFrontier(union.getStableFrontier());
        }
    }

    @Override
    boolean isBehind() {
        return super.isBehind() || !member.isCurrent();
    }

    @Override
    @Nullable
    List<MissingInput> findStallCause() {
        List<@Nullable List<MissingInput>> causes = new ArrayList<>();
        hasScanInput = false;
        if (union.getInputs().hasOpenEventScan()) {
            hasScanInput = List.of().equals(super.findStallCause());
            // The input of another stage's scan reaches the result only through that stage, which reports it.
            causes.add(union.getInputs().findStallCause(getStableState().getOutputFrontier(), ownScanCount));
        }
        if (producers.getStableFrontier() != Timestamps.END) {
            causes.add(producers.findStallCause());
        }
        if (causes.contains(List.<MissingInput>of())) {
            return List.of();
        }
        return causes.contains(null)
                ? null
                : MissingInputs.merge(causes.stream()
                        .flatMap(cause -> Objects.requireNonNull(cause).stream())
                        .toList());
    }

    /**
     * Returns whether the stable lane stops at the committed frontier of another replica without producers. If one fault blocks both,
     * they then have their stable state at the same time, at which a tree can have its root. A peer that falls behind alone is passed.
     */
    private boolean mustWaitForPeer(long peerFrontier) {
        OriginTimeline timeline = union.getTimeline();
        long originNanos = timeline.findOrigin(peerFrontier);
        long slackNanos = query.getEntry().maxDelayNanos() / 10;
        return originNanos != OriginTimeline.NO_ORIGIN
                && getNowNanos() - originNanos < timeline.getDeadlineNanos() + slackNanos
                && union.getStableFrontier() <= timeline.findLastSentBy(peerFrontier, originNanos + slackNanos);
    }
}
