package org.australis.dataflow.head;

import java.util.Map;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.InputRows;
import org.australis.dataflow.step.EncodedBucket;
import org.jspecify.annotations.Nullable;

/** Connects the lanes of a {@link LaneDriver} to the other fragments of their plan. The defaults suit a plan with one. */
interface LaneHooks {

    /** Returns whether overdue input causes forks. Otherwise there is only the stable lane. */
    default boolean allowsForks() {
        return true;
    }

    /** See {@link LaneInput#hasFixedRoot}. */
    default boolean hasFixedRoot() {
        return false;
    }

    /** Returns the input from before the node began to buffer rows that a new lane fetches, or null. The lane skips the input before that span. */
    default @Nullable Span getColdSpan() {
        return null;
    }

    /** Returns whether the steps over recent input follow those of the node's foremost lanes, as the steps of a trailing lane do. */
    default boolean yieldsToReplicas() {
        return false;
    }

    /** Returns whether the other fragments have the memory for their part of a snapshot. */
    default boolean allowsSnapshots() {
        return true;
    }

    /** Returns for how long before the earliest lane the node keeps the rows, for a lane that another fragment may request. */
    default long getWarmUpDuration() {
        return 0;
    }

    /** Returns the time up to which the stable output of all producing stages has arrived. */
    default long getProducerFrontier() {
        return Timestamps.END;
    }

    /** Returns the latest end of the next step of {@code lane}, at most {@code limit}. A time up to its cursor postpones the step. */
    default long limitStep(Lane lane, long limit) {
        return limit;
    }

    /** Returns the rows of the producing stages for {@code plan}, by their port of {@link LaneOperators#acceptRows}. */
    default Map<Integer, InputRows> readProducerRows(StepPlan plan) {
        return Map.of();
    }

    /** {@code child} is a new lane or snapshot. {@code parent} is null if it starts from empty state. */
    default void onFork(@Nullable Lane parent, LaneState child) {}

    default void onDiscard(Lane lane) {}

    /** Returns whether the correction waits for input, and not for processing time. */
    default boolean isReplayWaiting(Lane stableLane) {
        return stableLane.isBetweenSteps();
    }

    /** Returns the stable frontier of the query's result, given that of the stable lane, or {@code BEGINNING} if it is not known. */
    default long getResultFrontier(long stableFrontier) {
        return stableFrontier;
    }

    /**
     * A lane that runs no stage has computed a chunk, which {@link LaneOperators#takeScanOutput} returns.
     *
     * @param labeledSpan has the chunk's label and no rows. It is null during a warm-up.
     */
    default void onScanOutput(LaneState state, @Nullable EncodedBucket labeledSpan, ErrorCounts errors) {}
}
