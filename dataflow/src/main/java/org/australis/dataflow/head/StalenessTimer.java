package org.australis.dataflow.head;

import java.util.List;
import java.util.function.UnaryOperator;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.StreamSet;

/**
 * Measures for how long the foremost lane has been stale: it still omits a stream whose earlier input has arrived behind it. That lasts
 * while a source steadily lags, such as that of the versions of a temporal join, because the lanes that wait for it never pass that lane.
 */
final class StalenessTimer {
    /** A check can examine the coverage of every absent span. */
    private static final long CHECK_INTERVAL_NANOS = Timestamps.SECOND / 2;

    /** The streams of one fault return within this time. */
    private static final long RETURN_DELAY_NANOS = Timestamps.SECOND;

    private final LaneInput input;
    private final long minTime;

    private long nextCheckNanos = Long.MIN_VALUE;
    private long dueNanos = Long.MAX_VALUE;

    /** Where the last lane for the history has left the stable lane, and the streams that were unavailable there. */
    private long historyStart;

    private StreamSet historyOmissions = StreamSet.EMPTY;
    private long returnNanos = Long.MAX_VALUE;

    /** No lane can read the input before {@code minTime}. */
    StalenessTimer(LaneInput input, long minTime) {
        this.input = input;
        this.minTime = minTime;
    }

    /**
     * Returns true, and restarts, once the last of {@code lanes} has been stale for {@code minNanos}, and for as long as its distance to
     * an up-to-date state then was. Repeating that distance then costs at most one further lane.
     */
    boolean checkStaleness(List<Lane> lanes, long nowNanos, long minNanos) {
        if (nowNanos < nextCheckNanos) {
            return false;
        }
        nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
        if (omitsArrivedInput(lanes.getLast())) {
            long cursor = lanes.stream()
                    .filter(lane -> !omitsArrivedInput(lane))
                    .mapToLong(Lane::getCursor)
                    .reduce(input.getStableFrontier(), Math::max);
            long distance = Timestamps.subtract(lanes.getLast().getFrontier(), cursor);
            dueNanos = Math.min(dueNanos, Timestamps.add(nowNanos, Math.max(minNanos, distance)));
        } else {
            dueNanos = Long.MAX_VALUE;
        }
        boolean isDue = nowNanos >= dueNanos;
        dueNanos = isDue ? Long.MAX_VALUE : dueNanos;
        return isDue;
    }

    void recordHistoryStart(long time, StreamSet unavailableStreams) {
        historyStart = time;
        historyOmissions = unavailableStreams;
        returnNanos = Long.MAX_VALUE;
    }

    /**
     * Returns true once if streams that the lane for the history has omitted are available, for example because a restarted head has opened
     * their sessions, while others still block {@code stableLane}.
     */
    boolean checkReturnedHistory(Lane stableLane, long nowNanos) {
        if (historyOmissions.cardinality() < 2 || stableLane.getCursor() != historyStart) {
            return false;
        }
        StreamSet unavailable =
                input.findCoverage(historyStart, historyStart + 1).unavailable();
        boolean hasReturned = !unavailable.isEmpty() && !StreamSet.isSubset(historyOmissions, unavailable);
        returnNanos = hasReturned ? Math.min(returnNanos, nowNanos) : Long.MAX_VALUE;
        if (nowNanos - RETURN_DELAY_NANOS < returnNanos) {
            return false;
        }
        historyOmissions = StreamSet.EMPTY;
        return true;
    }

    void renumberStreams(UnaryOperator<StreamSet> mapping) {
        historyOmissions = mapping.apply(historyOmissions);
    }

    /** Returns whether a refresh must not continue {@code lane}. */
    boolean isStale(Lane lane) {
        return omitsArrivedInput(lane) || (input.hasFixedRoot() && lacksCommittedInput(lane));
    }

    /** The stable lane passes and discards such a lane, but a root never steps. */
    private boolean lacksCommittedInput(Lane lane) {
        long from = Math.max(minTime, lane.getLookbackStart());
        return from < input.getStableFrontier()
                && lane.getAbsences().listRuns(from, input.getStableFrontier()).stream()
                        .anyMatch(run -> !StreamSet.isSubset(run.streams(), lane.getOmittedStreams()));
    }

    private boolean omitsArrivedInput(Lane lane) {
        for (StreamSpans.Run run :
                lane.getAbsences().listRuns(Math.max(minTime, lane.getLookbackStart()), lane.getCursor())) {
            StreamSet omitted = StreamSet.intersectSets(run.streams(), lane.getOmittedStreams());
            if (!omitted.isEmpty()
                    && !StreamSet.isSubset(
                            omitted,
                            input.findCoverage(run.from(), run.from() + 1).unavailable())) {
                return true;
            }
        }
        return false;
    }
}
