package org.australis.ingest.store;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.LogEntry;

/**
 * Divides a span into steps of bounded row count. Of the times up to which a step may go, it takes the one with the
 * most trailing zero bits and moves it to a segment edge. Readers that start at different times therefore soon end
 * their steps at the same times.
 */
public final class StepPlanner {
    private StepPlanner() {}

    /** {@code segments} are those that may have rows in {@code [from, limit)}. */
    public static long findStepEnd(List<LogEntry.Segment> segments, long from, long limit, int maxRowCount) {
        if (estimateRowCount(segments, from, limit) <= maxRowCount) {
            return limit;
        }

        long start = Timestamps.END;
        long high = Timestamps.BEGINNING;
        for (LogEntry.Segment segment : segments) {
            start = Math.min(start, Math.max(from, segment.firstRowTime()));
            high = Math.max(high, Math.min(limit, segment.rowsEnd()));
        }
        long bound = findBound(segments, start, high, maxRowCount);
        long end = moveToEdge(segments, start, findMostAlignedTime(start, bound), bound);
        // If the next step could not pass the bound either, each further step would only halve the distance to it.
        return end < bound && estimateRowCount(segments, end, bound + 1) > maxRowCount ? bound : end;
    }

    /** Bisects {@code (start, end]} for the last time with at most {@code maxRowCount} earlier rows. Each round drops the segments that it has decided. */
    private static long findBound(List<LogEntry.Segment> segments, long start, long end, int maxRowCount) {
        List<LogEntry.Segment> undecided = new ArrayList<>(segments);
        double passedCount = 0;
        long low = start + 1;
        long high = end;
        while (low < high) {
            long middle = low + ((high - low + 1) >>> 1);
            double rowCount = passedCount + estimateRowCount(undecided, start, middle);
            if (rowCount <= maxRowCount) {
                low = middle;
                undecided.removeIf(segment -> segment.rowsEnd() <= middle);
                passedCount = rowCount - estimateRowCount(undecided, start, middle);
            } else {
                high = middle - 1;
                undecided.removeIf(segment -> segment.firstRowTime() >= middle);
            }
        }
        return low;
    }

    /** Assumes that the rows of each segment are evenly spaced. */
    public static double estimateRowCount(List<LogEntry.Segment> segments, long from, long to) {
        double rowCount = 0;
        for (LogEntry.Segment segment : segments) {
            if (segment.mayHaveRowsIn(from, to)) {
                double overlap = computeLength(Math.max(from, segment.firstRowTime()), Math.min(to, segment.rowsEnd()));
                rowCount += segment.rowCount() * overlap / computeLength(segment.firstRowTime(), segment.rowsEnd());
            }
        }
        return rowCount;
    }

    private static double computeLength(long from, long to) {
        return to - from > 0 ? (double) (to - from) : (double) to - from;
    }

    /** Returns the time in {@code (from, to]} that has the most trailing zero bits. */
    private static long findMostAlignedTime(long from, long to) {
        return from < 0 && to >= 0 ? 0 : to & -Long.highestOneBit(from ^ to);
    }

    /** Returns the first edge in {@code [time, bound]}, else the last edge in {@code (from, time)}, else {@code time}. */
    private static long moveToEdge(List<LogEntry.Segment> segments, long from, long time, long bound) {
        long nextEdge = Timestamps.END;
        long previousEdge = from;
        for (LogEntry.Segment segment : segments) {
            if (segment.to() >= time) {
                nextEdge = Math.min(nextEdge, segment.to());
            } else {
                previousEdge = Math.max(previousEdge, segment.to());
            }
        }
        if (nextEdge <= bound) {
            return nextEdge;
        }
        return previousEdge > from ? previousEdge : time;
    }
}
