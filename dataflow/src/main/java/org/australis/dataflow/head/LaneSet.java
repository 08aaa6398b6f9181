package org.australis.dataflow.head;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.StreamSet;
import org.jspecify.annotations.Nullable;

/**
 * The lanes of one head, and the rule by which they step, fork and end. It is a pure state machine: the owner passes the time,
 * runs the steps that {@link #planStep} returns, and then calls {@link #tryForkLane}.
 *
 * <ul>
 *   <li>A tentative lane waits for each stream that was present in its last step, and reads all that has arrived. The stable lane
 *       waits for all input to commit.
 *   <li>If live input is past its deadline and no lane has read it, the foremost lane that has not passed it is forked.
 *   <li>If that lane is more than {@link #HORIZON} behind, the fork skips to at most that long before the input.
 *   <li>A lane that reaches a later lane replaces it, if it lacks nothing that the other has read within the lookback.
 *   <li>The lane behind the foremost one ends once the input that only it has read has left its lookback.
 * </ul>
 */
final class LaneSet {
    /** Input that is further behind than this, in event time or by its age, is backlog. */
    static final long HORIZON = 15 * Timestamps.SECOND;

    static final int MAX_TENTATIVE_LANE_COUNT = 4;

    /** A lane can read this much event time within the slack of a bound. */
    private static final long NEAR_DISTANCE = HORIZON / 8;

    /** Streams with boundaries of their own make a run each. Beyond this many, the oldest are united, so a lane may read more than it must. */
    private static final int MAX_OVERDUE_RUN_COUNT = 128;

    private static final int MAX_SNAPSHOT_COUNT = 3;
    private static final long SNAPSHOT_INTERVAL = HORIZON / (MAX_SNAPSHOT_COUNT + 1);

    private static final Comparator<Lane> LANE_ORDER = Comparator.comparingLong(Lane::getFrontier)
            .thenComparing(lane -> lane.getCursor() < lane.getDueEnd() || !lane.hasSkippedInput())
            .thenComparingInt(Lane::getNumber);

    /** Owns the operators of the lanes. It must not add or remove a lane. */
    interface Listener {
        /** Returns false if the parent's state cannot be copied now. */
        boolean tryFork(Lane parent, Lane child, Fork fork);

        /** Like {@link #tryFork}, for a lane between two steps and a copy of it that never steps. */
        boolean trySnapshot(Lane lane, Lane snapshot);

        void onDiscard(Lane lane);
    }

    private final LaneInput input;
    private final long lookback;
    private final Listener listener;

    /** The input that some tentative lane has read in a step with output. */
    private final StreamSpans readInput = new StreamSpans();

    /** The live input that is past its deadline, and that no lane has read. */
    private final StreamSpans overdueInput = new StreamSpans();

    /** The stable lane, and then the tentative ones in {@link #LANE_ORDER}. The list is replaced, never modified. */
    private List<Lane> lanes;

    /** Recent positions of the foremost lane, oldest first. A trailing fork warms up from one, and then skips no input. */
    private final List<Lane> snapshots = new ArrayList<>();

    private final StalenessTimer staleness;

    /** Whether the foremost lane has skipped input and has become stale, and is not yet replaced. */
    private boolean isRefreshing;

    /** See {@link #beginCatchUp}. */
    private boolean isCatchingUp;

    private long overdueFrontier = Timestamps.BEGINNING;
    private long failedStepEnd = Timestamps.BEGINNING;
    private int nextLaneNumber = 1;

    /** The foremost lane has had all input from this time on that a trailing lane has read. */
    private long revisedInputEnd = Timestamps.BEGINNING;

    /** The time before which the forks behind the foremost lane have used up their share of the steps. */
    private long nextTrailingForkNanos = Long.MIN_VALUE;

    /** When the foremost lane last had no overdue input ahead of it, or skipped input. */
    private long lastCurrentNanos;

    /** The stable lane reads from {@code cursor} on, and has output from {@code outputFrom} on. */
    LaneSet(LaneInput input, long lookback, long cursor, long outputFrom, Listener listener, long nowNanos) {
        this.input = input;
        this.lookback = lookback;
        this.listener = listener;
        lanes = List.of(new Lane(lookback, cursor, outputFrom));
        lastCurrentNanos = nowNanos;
        staleness = new StalenessTimer(input, cursor);
    }

    /** Makes the lanes read all available input in order, with no regard to deadlines, until one has reached the live input. */
    void beginCatchUp() {
        isCatchingUp = true;
    }

    boolean isCatchingUp() {
        return isCatchingUp;
    }

    boolean isRefreshing() {
        return isRefreshing;
    }

    /** Returns the last lane with the history that the foremost lane has skipped, or null if none is needed. */
    @Nullable
    Lane findHistoryLane() {
        return lanes.reversed().stream()
                .filter(this::isRestoringHistory)
                .findFirst()
                .orElse(null);
    }

    /**
     * Returns whether {@code lane} must read committed input for the history: its output begins beyond that input, or a root reads none.
     * A lane of a tree that the commits have left far behind need not, since a new root replaces it.
     */
    boolean needsCommittedHistory(Lane lane) {
        return isRestoringHistory(lane)
                && (isCatchingUp
                        || lane.getFrontier() > input.getStableFrontier()
                        || (input.hasFixedRoot()
                                && input.getStableFrontier()
                                        < Math.min(overdueFrontier, Timestamps.add(lane.getFrontier(), HORIZON))));
    }

    long getLookback() {
        return lookback;
    }

    List<Lane> getSnapshots() {
        return snapshots;
    }

    /** Returns an immutable list, which begins with the stable lane and ends with the foremost. */
    List<Lane> getLanes() {
        return lanes;
    }

    Lane getStableLane() {
        return lanes.getFirst();
    }

    Lane getForemostLane() {
        return lanes.getLast();
    }

    /** Returns the time before which no lane reads, nor any that is forked later. */
    long findMinCursor() {
        long cursor = Timestamps.END;
        for (Lane lane : lanes) {
            cursor = Math.min(cursor, lane.getCursor());
        }
        return cursor;
    }

    /** Returns whether input beyond the stable output is past its deadline. Tentative lanes pause while none is. */
    boolean isStableLaneLate() {
        return getStableLane().getFrontier() < overdueFrontier;
    }

    /** Returns whether {@code lane} is about to read overdue input. */
    boolean hasOverdueInput(Lane lane) {
        return overdueInput.overlapsSpan(
                lane.getFrontier(), Math.min(input.getVersionEnd(), Timestamps.add(lane.getFrontier(), HORIZON)));
    }

    /** Returns whether overdue input has no output because a tentative step has failed. */
    boolean isOutputSuspended() {
        return getForemostLane().getFrontier() < Math.min(failedStepEnd, overdueFrontier);
    }

    /** Records that live input of {@code streams} has arrived up to {@code to}. Lanes wait again for streams that keep up. */
    void recordLiveInput(StreamSet streams, long to) {
        if (to > overdueFrontier) {
            for (Lane lane : lanes) {
                if (lane.getCursor() >= to) {
                    lane.awaitStreams(streams);
                }
            }
        }
    }

    /** Records that the deadline of live input has passed. */
    void recordDeadline(StreamSet streams, long from, long to) {
        overdueFrontier = Math.max(overdueFrontier, to);
        long start = Math.max(from, getStableLane().getFrontier());
        if (readInput.hasRunWith(streams, start, to)) {
            return;
        }
        for (StreamSpans.Run run : readInput.listRuns(start, to)) {
            overdueInput.addSpan(streams, start, run.from());
            overdueInput.addSpan(StreamSet.subtractSet(streams, run.streams()), run.from(), run.to());
            start = run.to();
        }
        overdueInput.addSpan(streams, start, to);
        overdueInput.limitRunCount(MAX_OVERDUE_RUN_COUNT);
    }

    /** Returns the next step of {@code lane}, or null if it must wait. */
    @Nullable
    StepPlan planStep(Lane lane) {
        long from = lane.getCursor();
        long warmUpEnd = from < lane.getFrontier() ? lane.getFrontier() : Timestamps.END;
        if (lane.equals(getStableLane())) {
            long limit = Math.min(input.getStableFrontier(), warmUpEnd);
            return from < limit ? new StepPlan(from, limit, StreamSet.EMPTY, false, limit < warmUpEnd) : null;
        }
        if (lane.getFrontier() >= input.getVersionEnd()) {
            return null;
        }
        long end = Math.min(warmUpEnd, input.getVersionEnd());
        long planLimit = Math.min(end, lane.findPlanLimit(NEAR_DISTANCE));
        if (from < lane.getDueEnd()) {
            return planDueStep(lane, input.findCoverage(from, Math.min(lane.getDueEnd(), planLimit)));
        }
        long liveFrontier = input.getLiveFrontier();
        if (from >= liveFrontier || !isStableLaneLate()) {
            return null;
        }
        if (!StreamSet.isSubset(findUnavailableStreams(from), lane.getOmittedStreams())) {
            return null;
        }
        LaneInput.Coverage coverage = input.findCoverage(from, Math.min(liveFrontier, planLimit));
        StreamSet absentStreams = StreamSet.uniteSets(
                lane.getExcludedStreams(),
                isRestoringHistory(lane)
                        ? coverage.unavailable()
                        : StreamSet.intersectSets(coverage.unbuffered(), lane.getOmittedStreams()));
        boolean needsFetch = !StreamSet.isSubset(coverage.unbuffered(), absentStreams);
        long limit = coverage.to();
        if (isRestoringHistory(lane)
                && lane.getState() != Lane.State.FETCHING
                && (needsFetch || !lane.getExcludedStreams().isEmpty())) {
            limit = findHistoryStepLimit(
                    lane, absentStreams, Math.min(liveFrontier, planLimit), Math.min(liveFrontier, end));
        }
        boolean isLast = limit == liveFrontier
                || !StreamSet.isSubset(input.findCoverage(limit, limit + 1).unbuffered(), absentStreams);
        return new StepPlan(from, limit, absentStreams, needsFetch, isLast);
    }

    /** Records that {@code lane} has run the step of {@link Lane#beginStep} up to {@code to}, and discards the lanes that it replaces. */
    void recordStep(Lane lane, long to, long nowNanos) {
        long previousFrontier = lane.getFrontier();
        lane.recordStep(to, nowNanos);
        if (to <= previousFrontier) {
            return;
        }
        if (lane.equals(getStableLane())) {
            discardBeforeStableFrontier();
            return;
        }
        StreamSet readStreams = StreamSet.subtractSet(input.getStreams(), lane.getOmittedStreams());
        if (!lane.equals(getForemostLane()) && !readInput.hasRunWith(readStreams, previousFrontier, to)) {
            revisedInputEnd = Math.max(revisedInputEnd, to);
        }
        readInput.addSpan(readStreams, previousFrontier, to);
        overdueInput.removeSpan(readStreams, previousFrontier, to);
        for (Lane other : listTentativeLanes()) {
            if (!other.equals(lane)
                    && other.getFrontier() >= previousFrontier
                    && other.getFrontier() <= to
                    && canReplace(lane, other)) {
                discardLane(other);
                discardSnapshots(snapshot ->
                        !snapshot.getAbsences().isSubsetOf(lane.getAbsences(), Timestamps.subtract(to, lookback), to));
            }
        }
        setLanes(getStableLane(), listTentativeLanes());
        if (isRepeatingOutput(lane, readStreams)) {
            discardLane(lane);
        } else if (lookback > SNAPSHOT_INTERVAL && lane.equals(getForemostLane())) {
            takeDueSnapshot(lane, nowNanos);
        }
    }

    /** Records that the output up to {@code frontier} is confirmed, and that the stable lane would warm up from {@code cursor}. */
    void skipStableOutput(long cursor, long frontier) {
        getStableLane().skipOutput(cursor, frontier);
        discardBeforeStableFrontier();
    }

    /** Makes {@code lane} the stable lane. All of its input within the lookback must have committed unchanged. */
    void promoteLane(Lane lane) {
        Lane previous = getStableLane();
        setLanes(
                lane,
                listTentativeLanes().stream()
                        .filter(other -> !other.equals(lane))
                        .toList());
        listener.onDiscard(previous);
        discardBeforeStableFrontier();
    }

    /** Keeps new lanes from reading the input before {@code end}, which has exhausted a tentative lane's memory or made it fail. */
    void suspendForks(long end) {
        failedStepEnd = Math.max(failedStepEnd, end);
    }

    void discardLane(Lane lane) {
        lanes = lanes.stream().filter(other -> !other.equals(lane)).toList();
        listener.onDiscard(lane);
        discardSnapshots(_ -> lanes.size() == 1);
    }

    /** Discards the last trailing lane, and leaves its overdue input to the stable lane, since a new fork would take the same memory. */
    void abandonTrailingLane() {
        overdueInput.removeBefore(lanes.get(2).getFrontier());
        discardLane(lanes.get(1));
    }

    /** Applies a change of the stream indexes. */
    void renumberStreams(UnaryOperator<StreamSet> mapping) {
        readInput.updateSpan(Timestamps.BEGINNING, Timestamps.END, mapping);
        overdueInput.updateSpan(Timestamps.BEGINNING, Timestamps.END, mapping);
        staleness.renumberStreams(mapping);
        Stream.concat(lanes.stream(), snapshots.stream()).forEach(lane -> lane.renumberStreams(mapping));
    }

    /** Records that no lane has read {@code streams}, which begin at {@code start}. */
    void addStreams(StreamSet streams, long start) {
        Stream.concat(lanes.stream(), snapshots.stream()).forEach(lane -> lane.addStreams(streams, start));
    }

    /** Forks at most one lane, and returns whether it did. Each candidate that has a step must have left {@link Lane.State#BLOCKED}. */
    boolean tryForkLane(long nowNanos, boolean includesTrailingLanes) {
        if (includesTrailingLanes) {
            discardRedundantLanes(nowNanos);
        }
        if (includesTrailingLanes && staleness.checkReturnedHistory(getStableLane(), nowNanos)) {
            markSkippedInput(_ -> true);
        }
        isCatchingUp &= lanes.size() == 1 || getForemostLane().getCursor() < overdueFrontier;
        if (isCatchingUp) {
            return tryForkHistoryLane(nowNanos);
        }
        long end = input.getVersionEnd();
        for (Lane parent : lanes.reversed()) {
            boolean isForemost = parent.equals(getForemostLane());
            long minStart =
                    parent.getCursor() < failedStepEnd ? Timestamps.add(failedStepEnd, lookback) : Timestamps.BEGINNING;
            List<StreamSpans.Run> due = overdueInput.listRuns(Math.max(parent.getFrontier(), minStart), end);
            end = Math.min(end, parent.getFrontier());
            if (due.isEmpty()) {
                lastCurrentNanos = isForemost ? nowNanos : lastCurrentNanos;
            } else if (isForemost || nowNanos >= nextTrailingForkNanos) {
                Fork fork = planFork(parent, due, nowNanos);
                if (fork != null && tryForkNearestState(parent, fork, nowNanos)) {
                    return true;
                }
            }
            if (!includesTrailingLanes) {
                return false;
            }
        }

        // Input that has waited this long for a trailing lane is backlog.
        overdueInput.removeBefore(Timestamps.subtract(getForemostLane().getFrontier(), HORIZON));
        isRefreshing &= getForemostLane().hasSkippedInput();
        if (lookback > HORIZON && staleness.checkStaleness(lanes, nowNanos, SNAPSHOT_INTERVAL)) {
            beginRefresh();
        }
        return tryForkHistoryLane(nowNanos);
    }

    /** Input that has arrived behind a lane counts as skipped, unless a lane for the history is already on its way. */
    private void beginRefresh() {
        if (!getForemostLane().hasSkippedInput()) {
            markSkippedInput(staleness::isStale);
        }
        isRefreshing = true;
    }

    private void markSkippedInput(Predicate<Lane> filter) {
        Stream.concat(listTentativeLanes().stream(), snapshots.stream())
                .filter(filter)
                .forEach(lane -> lane.recordSkippedInput(lane.getCursor()));
    }

    /** Returns whether a trailing lane that reads {@code readStreams} could only repeat the output of the foremost lane. */
    private boolean isRepeatingOutput(Lane lane, StreamSet readStreams) {
        Lane foremost = getForemostLane();
        return lanes.size() > 2
                && lane.equals(lanes.get(lanes.size() - 2))
                && lane.getLookbackStart() >= revisedInputEnd
                && lane.getCursor() >= lane.getDueEnd()
                && foremost.getCursor() == foremost.getFrontier()
                && !foremost.getOmittedStreams().intersects(readStreams)
                && readInput.hasRunWith(readStreams, lane.getFrontier(), foremost.getFrontier());
    }

    /** Streams that one fault ends at different times each leave a blocked lane. Those would all fetch the backlog after healing. */
    private void discardRedundantLanes(long nowNanos) {
        for (int index = lanes.size() - 2; index > 0; index--) {
            Lane lane = lanes.get(index);
            if (lane.isBetweenSteps()
                    && nowNanos - lane.getLastStepNanos() > SNAPSHOT_INTERVAL
                    && !isRestoringHistory(lane)
                    && Timestamps.subtract(lane.getFrontier(), NEAR_DISTANCE)
                            <= lanes.get(index - 1).getCursor()) {
                discardLane(lane);
            }
        }
    }

    /** Returns whether {@code lane} has history that the foremost lane has skipped, and would lack for long. */
    private boolean isRestoringHistory(Lane lane) {
        return lookback > HORIZON && (isCatchingUp || getForemostLane().hasSkippedInput()) && !lane.hasSkippedInput();
    }

    /** While absent input blocks the lanes with the whole history, another one reads the backlog that is available. */
    private boolean tryForkHistoryLane(long nowNanos) {
        Lane parent = findHistoryLane();
        if (parent == null) {
            return false;
        }
        long from = parent.getCursor();
        long end = isCatchingUp
                ? overdueFrontier
                : Math.min(overdueFrontier, getForemostLane().getFrontier());
        if (parent.getState() != Lane.State.BLOCKED || from < failedStepEnd || parent.getFrontier() >= end) {
            return false;
        }
        boolean isFirst = parent.equals(getStableLane());
        // A root does not read even the available input, such as the open window of a later stage's scan.
        boolean isRoot = isFirst && (isCatchingUp || input.hasFixedRoot()) && needsCommittedHistory(parent);
        Fork fork =
                new Fork(from, parent.getFrontier(), from, findUnavailableStreams(from), Timestamps.BEGINNING, false);
        if (!isRoot && (isRefreshing || isCatchingUp) && from >= getStableLane().getFrontier()) {
            fork = omitLaggingStreams(fork, parent, end);
        }
        if ((!isRoot && StreamSet.isSubset(fork.omittedStreams(), parent.getOmittedStreams()))
                || !tryAddChild(parent, fork, nowNanos)) {
            return false;
        }
        if (isFirst) {
            staleness.recordHistoryStart(from, findUnavailableStreams(from));
        }
        return true;
    }

    /**
     * A lane that reads a lagging source can have further input after every step, and so never gets ahead of it. If {@code parent} is near
     * such a source, the result omits that until {@code end}. Its output begins later, so that the parent does not pass it in a fetch.
     */
    private Fork omitLaggingStreams(Fork fork, Lane parent, long end) {
        StreamSet lagging = StreamSet.intersectSets(
                findUnavailableStreams(Timestamps.add(fork.start(), NEAR_DISTANCE)), findUnavailableStreams(end - 1));
        StreamSet omitted = StreamSet.uniteSets(fork.omittedStreams(), lagging);
        long outputFrom = Math.min(fork.outputFrom() / 2 + end / 2, Timestamps.add(fork.outputFrom(), HORIZON));
        return StreamSet.isSubset(lagging, parent.getOmittedStreams()) || fork.start() < Timestamps.MIN_ROW_TIME
                ? fork
                : new Fork(fork.start(), outputFrom, fork.dueEnd(), omitted, end, false);
    }

    /**
     * Returns how far a step for the history can read all but {@code absentStreams}: towards {@code limit}, so that it fetches ahead, and past
     * other changes before {@code minLimit}. A step that ended at the start of the buffer or of a lagging source's absence would never gain on it.
     */
    private long findHistoryStepLimit(Lane lane, StreamSet absentStreams, long minLimit, long limit) {
        long end = lane.getCursor();
        while (end < minLimit) {
            LaneInput.Coverage coverage = input.findCoverage(end, end == lane.getCursor() ? limit : minLimit);
            if (!absentStreams.equals(StreamSet.uniteSets(coverage.unavailable(), lane.getExcludedStreams()))) {
                break;
            }
            end = coverage.to();
        }
        return end;
    }

    private StreamSet findUnavailableStreams(long time) {
        return input.findCoverage(time, time + 1).unavailable();
    }

    /** A new lane reads what is buffered. It fetches only a short warm-up before a root or, if it trails, the overdue input itself. */
    private StepPlan planDueStep(Lane lane, LaneInput.Coverage coverage) {
        long from = lane.getCursor();
        // Input that no lane can read would cause one fork after another.
        overdueInput.removeSpan(coverage.unavailable(), from, coverage.to());
        Span coldSpan = input.getColdSpan();
        if (coldSpan != null && from < coldSpan.to() && !coverage.unbuffered().equals(coverage.unavailable())) {
            return planColdStep(lane, coverage, coldSpan);
        }
        long rootTime = getStableLane().getFrontier();
        if (input.hasFixedRoot()
                && lookback <= HORIZON
                && from < rootTime
                && !coverage.unbuffered().equals(coverage.unavailable())) {
            // The root's other scans and stages have this input, and no lane for the history would supply it.
            return new StepPlan(from, Math.min(coverage.to(), rootTime), coverage.unavailable(), true, false);
        }
        boolean needsFetch = !lane.equals(getForemostLane())
                && from >= lane.getFrontier()
                && overdueInput.listRuns(from, coverage.to()).stream()
                        .anyMatch(run -> run.streams().intersects(coverage.unbuffered()));
        if (!needsFetch
                && lookback > HORIZON
                && !StreamSet.isSubset(
                        coverage.unbuffered(), StreamSet.uniteSets(coverage.unavailable(), lane.getOmittedStreams()))) {
            lane.recordSkippedInput(coverage.to());
        }
        return new StepPlan(
                from, coverage.to(), needsFetch ? coverage.unavailable() : coverage.unbuffered(), needsFetch, false);
    }

    private static StepPlan planColdStep(Lane lane, LaneInput.Coverage coverage, Span coldSpan) {
        long from = lane.getCursor();
        if (from >= coldSpan.from()) {
            return new StepPlan(from, Math.min(coverage.to(), coldSpan.to()), coverage.unavailable(), true, false);
        }
        long to = Math.min(coverage.to(), coldSpan.from());
        lane.recordSkippedInput(to);
        return new StepPlan(from, to, coverage.unbuffered(), false, false);
    }

    /** Returns null if {@code parent} itself is about to read the {@code due} input. */
    private @Nullable Fork planFork(Lane parent, List<StreamSpans.Run> due, long nowNanos) {
        long dueFrom = due.getFirst().from();
        long dueEnd = due.getLast().to();
        boolean isForemost = parent.equals(getForemostLane());
        long horizonEnd = Timestamps.add(parent.getFrontier(), HORIZON);
        if (dueFrom > horizonEnd) {
            return createFork(parent, dueFrom, Math.min(lookback, HORIZON), dueEnd);
        }
        if (isForemost && dueEnd > horizonEnd && nowNanos - lastCurrentNanos > HORIZON && lookback < HORIZON) {
            return createFork(parent, dueEnd, lookback, dueEnd);
        }
        // A lane that has backlog before the due input reads it at a low priority.
        boolean readsBacklog = !isForemost
                && parent.getCursor() >= parent.getDueEnd()
                && dueFrom > Timestamps.add(parent.getFrontier(), NEAR_DISTANCE);
        if (!readsBacklog && !isWaitingForInput(parent)) {
            long bufferedFrom =
                    parent.getState() == Lane.State.FETCHING && !isForemost ? findBufferedStart(due) : Timestamps.END;
            // A new lane that fetches at its own start would be forked there again and again.
            boolean isRepeated = bufferedFrom == parent.getFrontier() && parent.getCursor() < parent.getDueEnd();
            return bufferedFrom == Timestamps.END || isRepeated
                    ? null
                    : createFork(parent, bufferedFrom, lookback, dueEnd);
        }
        boolean continuesOutput = isForemost && parent.getCursor() >= failedStepEnd;
        return createFork(parent, continuesOutput ? parent.getFrontier() : dueFrom, lookback, dueEnd);
    }

    /** Returns the first recent time at which the {@code due} input needs no fetch, or {@code Timestamps.END}. */
    private long findBufferedStart(List<StreamSpans.Run> due) {
        long recentFrom = Timestamps.subtract(due.getLast().to(), NEAR_DISTANCE);
        for (StreamSpans.Run run : due) {
            for (long time = Math.max(recentFrom, run.from()); time < run.to(); ) {
                LaneInput.Coverage coverage = input.findCoverage(time, run.to());
                if (!coverage.unbuffered().intersects(run.streams())) {
                    return time;
                }
                time = coverage.to();
            }
        }
        return Timestamps.END;
    }

    /** The foremost lane has no time to wait for a fetch. */
    private boolean isWaitingForInput(Lane lane) {
        if (!lane.isBetweenSteps()) {
            return false;
        }
        if (lane.equals(getStableLane())) {
            return lane.getState() == Lane.State.BLOCKED || lane.equals(getForemostLane());
        }
        LaneInput.Coverage coverage = input.findCoverage(lane.getCursor(), lane.getCursor() + 1);
        return lane.getCursor() >= lane.getDueEnd()
                && !StreamSet.isSubset(
                        lane.equals(getForemostLane()) ? coverage.unbuffered() : coverage.unavailable(),
                        lane.getOmittedStreams());
    }

    private Fork createFork(Lane parent, long outputFrom, long warmUpDuration, long dueEnd) {
        return new Fork(
                Math.max(parent.getCursor(), Timestamps.subtract(outputFrom, warmUpDuration)),
                outputFrom,
                dueEnd,
                parent.getOmittedStreams(),
                Timestamps.BEGINNING,
                Timestamps.subtract(outputFrom, lookback) > parent.getCursor());
    }

    private boolean tryForkNearestState(Lane parent, Fork fork, long nowNanos) {
        Lane snapshot = findSnapshot(Math.max(parent.getFrontier(), failedStepEnd), fork.outputFrom());
        return snapshot == null
                ? tryAddChild(parent, fork, nowNanos)
                : tryAddChild(snapshot, createFork(snapshot, fork.outputFrom(), lookback, fork.dueEnd()), nowNanos);
    }

    private boolean tryAddChild(Lane parent, Fork fork, long nowNanos) {
        Lane child = parent.createChild(nextLaneNumber, fork, input.getStreams(), nowNanos);
        if (!listener.tryFork(parent, child, fork)) {
            return false;
        }
        nextLaneNumber++;
        revisedInputEnd = Math.max(revisedInputEnd, fork.outputFrom());
        if (!parent.equals(getForemostLane())) {
            chargeTrailingFork(Timestamps.subtract(fork.dueEnd(), fork.start()), nowNanos);
        } else if (fork.outputFrom() > parent.getFrontier()) {
            // A child that continues the output of its parent is as late as that.
            lastCurrentNanos = nowNanos;
        }
        List<Lane> tentativeLanes = new ArrayList<>(listTentativeLanes());
        tentativeLanes.add(child);
        setLanes(getStableLane(), tentativeLanes);
        if (tentativeLanes.size() > MAX_TENTATIVE_LANE_COUNT) {
            discardLane(selectEvictedLane(child, nowNanos));
        }
        return true;
    }

    /** A token bucket of {@link #HORIZON}: forks may repeat input at the rate that the existing lanes leave unused. */
    private void chargeTrailingFork(long distance, long nowNanos) {
        long rate = Math.max(1, MAX_TENTATIVE_LANE_COUNT - listTentativeLanes().size());
        nextTrailingForkNanos =
                Math.max(nextTrailingForkNanos, nowNanos - HORIZON) + Math.clamp(distance, 0, HORIZON) / rate;
    }

    /** Prefers a lane that has been blocked beyond the horizon, and then the one that is nearest to its predecessor. */
    private Lane selectEvictedLane(Lane child, long nowNanos) {
        Comparator<Integer> order = Comparator.<Integer, Boolean>comparing(
                        index -> nowNanos - lanes.get(index).getLastStepNanos() <= HORIZON)
                .thenComparingDouble(index -> (double) lanes.get(index).getFrontier()
                        - (double) lanes.get(index - 1).getFrontier());
        return lanes.get(IntStream.range(1, lanes.size() - 1)
                .filter(index -> !lanes.get(index).equals(child))
                .boxed()
                .min(order)
                .orElseThrow());
    }

    /** A lane that has skipped input ends once it has read its due input, and a lane with its history reads the same streams. */
    private static boolean canReplace(Lane lane, Lane other) {
        return lane.hasAllInputOf(other)
                || (other.hasSkippedInput()
                        && !lane.hasSkippedInput()
                        && other.getCursor() >= other.getDueEnd()
                        && StreamSet.isSubset(lane.getOmittedStreams(), other.getOmittedStreams()));
    }

    private void takeDueSnapshot(Lane lane, long nowNanos) {
        if (!snapshots.isEmpty() && nowNanos - snapshots.getLast().getLastStepNanos() < SNAPSHOT_INTERVAL) {
            return;
        }
        Lane snapshot = lane.createChild(
                lane.getNumber(),
                new Fork(
                        lane.getCursor(),
                        lane.getCursor(),
                        Timestamps.BEGINNING,
                        lane.getOmittedStreams(),
                        Timestamps.BEGINNING,
                        false),
                input.getStreams(),
                nowNanos);
        if (snapshots.size() == MAX_SNAPSHOT_COUNT) {
            listener.onDiscard(snapshots.removeFirst());
        }
        if (listener.trySnapshot(lane, snapshot)) {
            snapshots.add(snapshot);
        }
    }

    /** Returns the newest snapshot in {@code (from, limit]}, or null. */
    private @Nullable Lane findSnapshot(long from, long limit) {
        return snapshots.reversed().stream()
                .filter(snapshot -> snapshot.getCursor() > from && snapshot.getCursor() <= limit)
                .findFirst()
                .orElse(null);
    }

    private void discardSnapshots(Predicate<Lane> condition) {
        if (snapshots.isEmpty()) {
            return;
        }
        List<Lane> discarded = snapshots.stream().filter(condition).toList();
        snapshots.removeAll(discarded);
        discarded.forEach(listener::onDiscard);
    }

    private void discardBeforeStableFrontier() {
        long frontier = getStableLane().getFrontier();
        discardSnapshots(snapshot -> lanes.size() == 1 || snapshot.getCursor() <= frontier);
        readInput.removeBefore(frontier);
        overdueInput.removeBefore(frontier);
        for (Lane lane : listTentativeLanes()) {
            if (lane.getFrontier() <= frontier) {
                discardLane(lane);
            }
        }
    }

    private List<Lane> listTentativeLanes() {
        return lanes.subList(1, lanes.size());
    }

    private void setLanes(Lane stableLane, List<Lane> tentativeLanes) {
        List<Lane> sortedLanes = new ArrayList<>(tentativeLanes);
        sortedLanes.sort(LANE_ORDER);
        sortedLanes.addFirst(stableLane);
        lanes = List.copyOf(sortedLanes);
    }
}
