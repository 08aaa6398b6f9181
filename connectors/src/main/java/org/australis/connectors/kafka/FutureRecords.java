package org.australis.connectors.kafka;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.kafka.PartitionCheckpoint.FutureRange;
import org.jspecify.annotations.Nullable;

/** The uncommitted records of a partition that were rejected as ahead of the clock. A later replay would otherwise accept them. */
final class FutureRecords {
    /** A range ends only when the accepted rows reach its time. */
    private static final int MAX_RANGE_COUNT = 16;

    private final List<FutureRange> earlierRanges;
    private final Deque<FutureRange> ranges;

    FutureRecords(List<FutureRange> earlierRanges) {
        this.earlierRanges = earlierRanges;
        ranges = new ArrayDeque<>(earlierRanges);
    }

    RowChunk rejectEarlierRecords(RowChunk chunk) {
        return earlierRanges.isEmpty() ? chunk : chunk.rejectRows(null, row -> findCause(chunk, row));
    }

    /** Adds the records of {@code rejectedOffsets} that are after {@code acceptedTime}, and returns whether one was new. */
    boolean addRejections(RowChunk chunk, Set<Long> rejectedOffsets, long acceptedTime) {
        boolean hasChanged = false;
        int recordCount = chunk.getMarker().isPresent() ? 1 : chunk.getRows().rowCount();
        for (int row = 0; row < recordCount && !rejectedOffsets.isEmpty(); row++) {
            long time = chunk.getTime(row);
            long offset = chunk.getLineNumber(row);
            FutureRange last = ranges.peekLast();
            if (time <= acceptedTime
                    || !rejectedOffsets.contains(offset)
                    || (last != null && offset <= last.lastOffset())) {
                continue;
            }
            hasChanged = true;
            if (last != null && last.minTime() > acceptedTime) {
                ranges.removeLast();
                ranges.add(new FutureRange(last.firstOffset(), offset, Math.min(time, last.minTime())));
            } else {
                ranges.add(new FutureRange(offset, offset, time));
            }
            if (ranges.size() > MAX_RANGE_COUNT) {
                ranges.removeFirst();
            }
        }
        return hasChanged;
    }

    /** Forgets the ranges before {@code committedOffset}, and returns the others. */
    List<FutureRange> trimRanges(long committedOffset) {
        ranges.removeIf(range -> range.lastOffset() < committedOffset);
        return List.copyOf(ranges);
    }

    private @Nullable String findCause(RowChunk chunk, int row) {
        long offset = chunk.getLineNumber(row);
        long time = chunk.getTime(row);
        return earlierRanges.stream()
                        .anyMatch(range -> range.firstOffset() <= offset
                                && offset <= range.lastOffset()
                                && time >= range.minTime())
                ? "an earlier run has rejected the record as ahead of the clock"
                : null;
    }
}
