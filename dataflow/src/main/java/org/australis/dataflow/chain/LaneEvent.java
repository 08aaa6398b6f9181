package org.australis.dataflow.chain;

import java.util.List;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.feed.Segment;
import org.jspecify.annotations.Nullable;

/** A decision of a head. Every stage applies the events of a tree in the same order, and passes each one on. */
public sealed interface LaneEvent {
    /** The parent of a lane that starts from empty state. */
    int EMPTY_STATE = 0;

    /** The lane that holds the stable state at the root time of its tree. It never steps. */
    int STABLE_ROOT = 1;

    /** Creates {@code lane} as a copy of {@code parent}, or from {@link #EMPTY_STATE} at {@code time}. */
    record Fork(int lane, int parent, long time) implements LaneEvent {}

    /**
     * Advances {@code lane} to {@code to}.
     *
     * @param isWarmUp whether the last stage discards the output
     * @param originNanos on the local clock, or {@link OriginTimeline#NO_ORIGIN}
     * @param newLabel null while the lane keeps its label
     * @param scanErrorCounts the failed expression evaluations of the scans, by the stage that reads them; empty if there are none
     */
    record Step(
            int lane,
            long to,
            boolean isWarmUp,
            long originNanos,
            @Nullable Label newLabel,
            List<Long> scanErrorCounts,
            List<Rows> rows)
            implements LaneEvent {
        Step withRows(List<Rows> newRows) {
            return new Step(lane, to, isWarmUp, originNanos, newLabel, scanErrorCounts, newRows);
        }
    }

    /** The input on which the output of {@code lane} in {@code [from, to)} depends was complete, and has committed unchanged. */
    record Confirm(int lane, long from, long to) implements LaneEvent {}

    /** Frees the state of {@code lane}. */
    record Discard(int lane) implements LaneEvent {}

    /** Input of a step for a port of {@code consumer}. The output of a scan passes through the stages before that. */
    record Rows(PlanFragment consumer, int port, int producerPartition, Segment segment) {}

    /** Returns about how much memory the event takes. */
    default long estimateBytes() {
        long byteCount = 128;
        if (this instanceof Step step) {
            for (Rows rows : step.rows()) {
                byteCount += rows.segment().estimateBytes();
            }
        }
        return byteCount;
    }
}
