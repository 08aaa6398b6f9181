package org.australis.dataflow.step;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Counts the steps and input rows of one node's lanes. Their ratio to the ingested rows shows how much a fault repeats. */
public final class WorkMeter {
    /** What a step computes. */
    public enum Purpose {
        STABLE,
        TENTATIVE,
        REVISION,
        /** A scan's answer to a fetch. */
        RECOMPUTATION,
        /** The discarded work that makes a replay worker compile its operators. */
        WARM_UP
    }

    /** The totals since the node started. */
    public record Total(boolean isScan, Purpose purpose, long stepCount, long rowCount) {}

    /**
     * One step of a lane.
     *
     * @param program the name of the scan or fragment, which is unique on a node
     * @param outputFrom equals {@code outputTo} if the step only warms up the lane's state
     */
    public record Step(String program, boolean isScan, Purpose purpose, long outputFrom, long outputTo, int rowCount) {}

    /** The sum over the node's lanes since it started. */
    public record WaitTotal(boolean isStable, WaitReason reason, long durationNanos) {}

    private static final Purpose[] PURPOSES = Purpose.values();

    private final long[] stepCounts = new long[2 * PURPOSES.length];
    private final long[] rowCounts = new long[2 * PURPOSES.length];

    private final long[] waitNanos = new long[2 * WaitReason.values().length];
    private Consumer<Step> stepListener = _ -> {};

    public void setStepListener(Consumer<Step> listener) {
        stepListener = listener;
    }

    /** Call it before the scheduler is asked where to run the step, since a simulation derives the step's cost from it. */
    public void recordStep(Step step) {
        int index = 2 * step.purpose().ordinal() + (step.isScan() ? 1 : 0);
        stepCounts[index]++;
        rowCounts[index] += step.rowCount();
        stepListener.accept(step);
    }

    /** Adds to the time that the stable lanes, or the tentative ones, have waited for {@code reason}. */
    public void recordWait(boolean isStable, WaitReason reason, long durationNanos) {
        waitNanos[2 * reason.ordinal() + (isStable ? 1 : 0)] += durationNanos;
    }

    public List<WaitTotal> listWaitTotals() {
        return IntStream.range(0, waitNanos.length)
                .mapToObj(index -> new WaitTotal(index % 2 == 1, WaitReason.values()[index / 2], waitNanos[index]))
                .toList();
    }

    public List<Total> listTotals() {
        return IntStream.range(0, stepCounts.length)
                .mapToObj(index -> new Total(index % 2 == 1, PURPOSES[index / 2], stepCounts[index], rowCounts[index]))
                .toList();
    }
}
