package org.australis.client.source;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.Column;
import org.australis.core.io.Capacities;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.protocol.source.SourceMessage;
import org.jspecify.annotations.Nullable;

/**
 * Joins small, contiguous backlog segments of equal streams, so that a quiet source's backlog costs per byte. A joined segment is
 * valid only if each of its parts is.
 */
final class SegmentJoiner {
    /** Bounds the search for the next part among the segments of other streams. */
    private static final int MAX_VISITED_COUNT = 512;

    /** One message, and the segments whose rows it has. */
    record Transmission(SourceMessage.Segment message, List<PendingSegment> parts) {}

    private final int timeColumn;
    private final int maxBytes;
    private final int maxRowCount;

    /** No segment has such an id, so the receipt of a part is never taken for that of a joined segment. */
    private long nextId = Long.MAX_VALUE / 2;

    SegmentJoiner(Capacities capacities, int timeColumn) {
        this.timeColumn = timeColumn;
        maxBytes = capacities.blockBytes() / 4;
        maxRowCount = capacities.stepRowCount();
    }

    /** Returns the transmission of the first of {@code segments}, which are by id. */
    Transmission createTransmission(NavigableMap<Long, PendingSegment> segments) {
        PendingSegment first = segments.firstEntry().getValue();
        List<PendingSegment> parts = first.joinedParts == null ? selectParts(segments) : first.joinedParts;
        if (parts.size() < 2 || !parts.stream().allMatch(part -> segments.containsKey(part.id))) {
            return new Transmission(first.createMessage(false), List.of(first));
        }

        parts.forEach(part -> part.joinedParts = parts);
        List<SourceMessage.Segment> messages =
                parts.stream().map(part -> part.createMessage(false)).toList();
        Batch rows = Batch.concatenate(messages.stream()
                .map(message -> BatchCodec.decode(message.rows()))
                .toList());
        return new Transmission(
                new SourceMessage.Segment(
                        nextId++,
                        first.streams,
                        messages.getFirst().from(),
                        messages.getLast().to(),
                        SourceMessage.NO_ORIGIN,
                        BatchCodec.encode(rows),
                        messages.getFirst().toleratesPause(),
                        messages.stream().allMatch(SourceMessage.Segment::hasAllRows)),
                parts);
    }

    private List<PendingSegment> selectParts(NavigableMap<Long, PendingSegment> segments) {
        SegmentExtent first = segments.firstEntry().getValue().getExtent();
        List<PendingSegment> parts = new ArrayList<>();
        Batch sample = Batch.EMPTY;
        long end = first.from();
        int byteCount = 0;
        int rowCount = 0;
        int visitedCount = 0;
        for (PendingSegment segment : segments.values()) {
            if (segment.getExtent().from() == end && segment.streams.equals(first.streams())) {
                Batch rows = segment.joinedParts == null
                                && segment.getByteCount() <= Math.min(maxBytes / 2, maxBytes - byteCount)
                        ? tryReadRows(segment.createMessage(false), maxRowCount - rowCount)
                        : null;
                if (rows == null || !haveEqualTypes(sample, rows)) {
                    break;
                }
                parts.add(segment);
                sample = rows.isEmpty() ? sample : rows;
                end = segment.getExtent().to();
                byteCount += segment.getByteCount();
                rowCount += rows.rowCount();
            }
            if (++visitedCount == MAX_VISITED_COUNT || end < Timestamps.MIN_ROW_TIME || end > Timestamps.MAX_ROW_TIME) {
                break;
            }
        }
        return parts;
    }

    /** Returns null if the segment abandons its span, has over {@code rowLimit} rows, or has a fault that joining would hide. */
    private @Nullable Batch tryReadRows(SourceMessage.Segment message, int rowLimit) {
        if (message.rows().length == 0
                || message.from() >= message.to()
                || new WireReader(message.rows()).readVarLong() > rowLimit) {
            return null;
        }
        Batch rows = BatchCodec.decode(message.rows());
        return rows.isEmpty()
                        || (rows.findTimeColumn() == timeColumn
                                && rows.slice(message.from(), message.to()).rowCount() == rows.rowCount())
                ? rows
                : null;
    }

    private static boolean haveEqualTypes(Batch first, Batch second) {
        return first.isEmpty()
                || second.isEmpty()
                || Arrays.equals(first.columns(), second.columns(), Comparator.comparing(Column::physicalType));
    }
}
