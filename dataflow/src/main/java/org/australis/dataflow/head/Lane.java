package org.australis.dataflow.head;

import java.util.function.UnaryOperator;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.step.WaitTimer;
import org.australis.ingest.log.StreamSet;

/** An append-only sequence of steps: its position, and exactly which input it has lacked. It holds no operator state. */
final class Lane {
    /** Beyond this many changes within a lookback, the oldest absences are overstated. */
    private static final int MAX_ABSENCE_RUN_COUNT = 128;

    /**
     * The transitions are {@code BLOCKED} to {@code FETCHING} to {@code RUNNABLE} to {@code RUNNING} to {@code BLOCKED}. A
     * cancelled read returns to {@code BLOCKED}, and a step with a further chunk of output to {@code RUNNABLE}.
     */
    enum State {
        /** It has no step. */
        BLOCKED,
        /** It waits for the rows of a step. */
        FETCHING,
        /** It has the rows of a step, and waits for a thread. */
        RUNNABLE,
        RUNNING
    }

    private final int number;
    private final long lookback;
    private final StreamSpans absences;
    private final WaitTimer waits = new WaitTimer();

    /** What the unfinished step lacks. */
    private StreamSpans stepAbsences = new StreamSpans();

    private State state = State.BLOCKED;
    private StreamSet omittedStreams = StreamSet.EMPTY;
    private long cursor;
    private long outputFrom;
    private long dueEnd = Timestamps.BEGINNING;
    private long omissionEnd = Timestamps.BEGINNING;
    private long skippedEnd = Timestamps.BEGINNING;
    private long lastStepNanos;
    private double lastStepDuration;

    /** Creates a lane that has lacked nothing. */
    Lane(long lookback, long cursor, long outputFrom) {
        this(0, lookback, new StreamSpans(), cursor, outputFrom);
    }

    private Lane(int number, long lookback, StreamSpans absences, long cursor, long outputFrom) {
        this.number = number;
        this.lookback = lookback;
        this.absences = absences;
        this.cursor = cursor;
        this.outputFrom = outputFrom;
    }

    /** Returns a lane that lacks {@code allStreams} from this one's cursor until the start of {@code fork}. */
    Lane createChild(int childNumber, Fork fork, StreamSet allStreams, long nowNanos) {
        Lane child = new Lane(childNumber, lookback, absences.createCopy(), fork.start(), fork.outputFrom());
        child.omittedStreams = fork.omittedStreams();
        child.omissionEnd = fork.omissionEnd();
        child.dueEnd = fork.dueEnd();
        child.skippedEnd = fork.start() > cursor ? fork.start() : skippedEnd;
        child.lastStepNanos = nowNanos;
        child.absences.addSpan(allStreams, cursor, fork.start());
        child.absences.removeRunsBefore(child.getLookbackStart());
        return child;
    }

    /** It is unique in a {@link LaneSet}, and ascends with each fork. */
    int getNumber() {
        return number;
    }

    WaitTimer getWaits() {
        return waits;
    }

    State getState() {
        return state;
    }

    void setState(State newState) {
        state = newState;
    }

    /** Returns whether the operators are at the cursor. */
    boolean isBetweenSteps() {
        return state == State.BLOCKED || state == State.FETCHING;
    }

    /** Returns the start of the next step. */
    long getCursor() {
        return cursor;
    }

    /** Returns the start of the next output. The steps before it only warm up the operators. */
    long getFrontier() {
        return Math.max(cursor, outputFrom);
    }

    /** Returns the time before which the lane waits for no input. */
    long getDueEnd() {
        return dueEnd;
    }

    long getLastStepNanos() {
        return lastStepNanos;
    }

    /**
     * Returns how far a plan examines the coverage, whose cost must not grow with the lane's lag. A fetching lane only checks that
     * its step still holds.
     */
    long findPlanLimit(long minDuration) {
        if (state == State.FETCHING) {
            // No span ends between BEGINNING and the first row time, since clients could not read that boundary.
            return Math.max(cursor + 1, Timestamps.MIN_ROW_TIME);
        }
        return cursor <= Timestamps.MIN_ROW_TIME
                ? Timestamps.END
                : Timestamps.add(cursor, Math.max(minDuration, (long) (2 * lastStepDuration)));
    }

    /** Returns the streams for which the lane does not wait. */
    StreamSet getOmittedStreams() {
        return omittedStreams;
    }

    /** Returns the streams that the next step omits even if they are available. */
    StreamSet getExcludedStreams() {
        return cursor < omissionEnd ? omittedStreams : StreamSet.EMPTY;
    }

    /** Returns the absent input that can affect the output from the frontier on. */
    StreamSpans getAbsences() {
        return absences;
    }

    /** Returns whether a fork has skipped input that can affect the next output. */
    boolean hasSkippedInput() {
        return skippedEnd > getLookbackStart();
    }

    /** Returns whether this lane lacks nothing that {@code other}, which is not ahead, has read or waits for. */
    boolean hasAllInputOf(Lane other) {
        StreamSpans otherAbsences = other.absences.createCopy();
        otherAbsences.addSpan(other.omittedStreams, other.cursor, cursor);
        return StreamSet.isSubset(omittedStreams, other.omittedStreams)
                && absences.isSubsetOf(otherAbsences, getLookbackStart(), cursor);
    }

    /** Records that the lane omits available input before {@code end}, because it has no time to fetch it. */
    void recordSkippedInput(long end) {
        skippedEnd = Math.max(skippedEnd, end);
    }

    void awaitStreams(StreamSet streams) {
        omittedStreams = StreamSet.subtractSet(omittedStreams, streams);
    }

    void beginStep(StepPlan plan) {
        stepAbsences = new StreamSpans();
        stepAbsences.addSpan(plan.absentStreams(), plan.from(), plan.limit());
    }

    void recordStep(long to, long nowNanos) {
        omittedStreams = StreamSet.EMPTY;
        for (StreamSpans.Run run : stepAbsences.listRuns(cursor, to)) {
            absences.addSpan(run.streams(), run.from(), run.to());
            omittedStreams = run.streams();
        }
        lastStepDuration = (double) to - (double) cursor;
        cursor = to;
        lastStepNanos = nowNanos;
        absences.removeRunsBefore(getLookbackStart());
        absences.limitRunCount(MAX_ABSENCE_RUN_COUNT);
    }

    /** Moves a lane past output that it need not compute. {@code newCursor} is at least one lookback before that output's end. */
    void skipOutput(long newCursor, long newOutputFrom) {
        cursor = newCursor;
        outputFrom = newOutputFrom;
    }

    void renumberStreams(UnaryOperator<StreamSet> mapping) {
        omittedStreams = mapping.apply(omittedStreams);
        absences.updateSpan(Timestamps.BEGINNING, Timestamps.END, mapping);
        stepAbsences.updateSpan(Timestamps.BEGINNING, Timestamps.END, mapping);
    }

    /** Records that the lane has not read {@code streams}, which begin at {@code start}. */
    void addStreams(StreamSet streams, long start) {
        absences.addSpan(streams, Math.max(start, getLookbackStart()), cursor);
        stepAbsences.addSpan(streams, start, Timestamps.END);
    }

    long getLookbackStart() {
        return Timestamps.subtract(getFrontier(), lookback);
    }

    @Override
    public String toString() {
        return "lane " + number + " " + state + " at " + Timestamps.format(cursor) + ", output from "
                + Timestamps.format(getFrontier()) + ", without " + omittedStreams.cardinality() + " streams";
    }
}
