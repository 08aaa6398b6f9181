package org.australis.ingest.admission;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchRanges;
import org.australis.core.time.Timestamps;
import org.australis.ingest.StreamState;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.Coverage;
import org.australis.ingest.state.PartitionState;
import org.australis.ingest.state.StreamProgress;
import org.australis.ingest.state.StreamSpan;
import org.australis.ingest.store.PartitionStore;
import org.australis.ingest.store.SegmentRows;
import org.australis.ingest.store.StreamColumns;
import org.australis.protocol.source.Hole;
import org.australis.protocol.source.MemberMessage;
import org.jspecify.annotations.Nullable;

/**
 * The part of a segment that the primary passes to its {@link Sequencer}, and what it tells the source about the rest.
 *
 * @param segment null if all streams of the segment are deferred
 * @param comparedSegment {@code segment} together with its deferred streams
 */
record SegmentSelection(@Nullable SegmentRows segment, SegmentRows comparedSegment, MemberMessage.Details details) {
    /** With {@code toleratesPause}, omits the rows of abandoned spans, and the paused streams that have a new span. */
    static SegmentSelection selectPart(PartitionStore store, SegmentRows source, boolean toleratesPause) {
        PartitionState logged = store.getLogged();
        LogEntry.Segment extent = source.segment();
        Hole hole = findHole(logged, extent);
        if (!toleratesPause) {
            return new SegmentSelection(source, source, new MemberMessage.Details("", new BitSet(), hole));
        }
        BitSet abandonedRows = findAbandonedRows(logged, store.getColumns(), source);
        SegmentRows remainder = removeRows(source, abandonedRows);
        StreamSet activeStreams = extent.streams().createCopy();
        StreamSet pausedStreams = findPausedStreams(logged, extent);
        activeStreams.andNot(pausedStreams);
        return new SegmentSelection(
                activeStreams.isEmpty()
                        ? null
                        : remainder.cut(new StreamSpan(activeStreams, extent.from(), extent.to()), store.getColumns()),
                remainder,
                new MemberMessage.Details(getFirstName(logged, pausedStreams), abandonedRows, hole));
    }

    /** Returns whether the source must send the segment again, also if {@link #segment} is admitted. */
    boolean isDeferred() {
        return !details.pausedStream().isEmpty();
    }

    /** Returns the paused streams for which {@code extent} has a new span. */
    static StreamSet findPausedStreams(PartitionState logged, LogEntry.Segment extent) {
        return logged.selectInterruptedStreams(
                extent.streams(),
                stream -> stream.getState() == StreamState.PAUSED
                        && !stream.getCoverage().contains(extent.from(), extent.to()));
    }

    /** Returns the name of the first of {@code streams}, or empty. */
    static String getFirstName(PartitionState logged, StreamSet streams) {
        return streams.isEmpty()
                ? ""
                : logged.getStream(streams.nextSetBit(0)).getDefinition().name();
    }

    private static @Nullable Hole findHole(PartitionState logged, LogEntry.Segment extent) {
        int index = logged.selectStreams(extent.streams(), coverage -> coverage.getFrontier() < extent.from())
                .nextSetBit(0);
        if (index < 0) {
            return null;
        }
        Coverage coverage = logged.getStream(index).getCoverage();
        return new Hole(
                logged.getStream(index).getDefinition().name(),
                logged.selectStreams(extent.streams(), other -> other.getFrontier() == coverage.getFrontier())
                        .cardinality(),
                coverage.findGaps(coverage.getFrontier(), extent.from()).getFirst());
    }

    private static BitSet findAbandonedRows(PartitionState logged, StreamColumns columns, SegmentRows source) {
        BitSet abandonedRows = new BitSet();
        LogEntry.Segment extent = source.segment();
        // A refusal for the new rows of a closed stream would also refuse those of the segment's open streams.
        int closedStreamCount = logged.selectStreams(
                        extent.streams(), coverage -> coverage.getFrontier() == Timestamps.END)
                .cardinality();
        boolean omitsClosedStreams =
                closedStreamCount > 0 && closedStreamCount < extent.streams().cardinality();
        if (!omitsClosedStreams
                && logged.selectInterruptedStreams(
                                extent.streams(),
                                stream -> !stream.getAbandonedSpans()
                                        .intersect(extent.from(), extent.to())
                                        .isEmpty())
                        .isEmpty()) {
            return abandonedRows;
        }
        int streamColumn = columns.getTable().streamColumn();
        int firstRow = 0;
        for (Batch rows : source.rows()) {
            for (int row = 0; row < rows.rowCount(); row++) {
                int index = streamColumn < 0
                        ? extent.streams().nextSetBit(0)
                        : columns.findStreamIndex(rows.getColumn(streamColumn), row);
                long time = rows.times()[row];
                StreamProgress stream = logged.getStream(index);
                abandonedRows.set(
                        firstRow + row,
                        stream.getAbandonedSpans().contains(time, time + 1)
                                || (omitsClosedStreams
                                        && stream.getState() == StreamState.CLOSED
                                        && time >= stream.getRowsEnd()));
            }
            firstRow += rows.rowCount();
        }
        return abandonedRows;
    }

    private static SegmentRows removeRows(SegmentRows source, BitSet removedRows) {
        if (removedRows.isEmpty()) {
            return source;
        }
        BatchRanges rows = source.rows().mapRanges((range, firstRow) -> {
            int[] indexes = IntStream.range(0, range.rowCount())
                    .filter(row -> !removedRows.get(firstRow + row))
                    .toArray();
            return indexes.length == 0 ? Batch.EMPTY : range.gather(indexes, indexes.length);
        });
        LogEntry.Segment extent = source.segment();
        return SegmentRows.encode(
                LogEntry.Segment.describe(extent.streams(), extent.from(), extent.to(), rows, extent.schemaVersion())
                        .inheritAttributes(extent),
                rows);
    }
}
