package org.australis.ingest.store;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchRanges;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.RecordBlock;
import org.australis.ingest.state.StreamSpan;

/** Collects the rows of one span of some streams from the segments that overlap it. One thread uses it at a time. */
final class SpanCollector {
    private static final long MAX_DEFERRED_BYTES = 16 << 20;
    private static final long MAX_READ_BYTES = 128 << 20;

    private record DeferredSegment(LogEntry.Segment segment, Supplier<BatchRanges> rowsSupplier) {}

    private final StreamSpan span;
    private final StreamColumns columns;
    private final StepMemory.Collector memory;
    private final List<PartitionView.StreamRows> rows = new ArrayList<>();
    private final List<DeferredSegment> deferredSegments = new ArrayList<>();
    private long readBytes;

    SpanCollector(StreamSpan span, StreamColumns columns, StepMemory.Collector memory) {
        this.span = span;
        this.columns = columns;
        this.memory = memory;
    }

    /** Adds the segments of a block that {@code consumer} does not take. Only the values of the columns that pass {@code isNeeded} are defined. */
    void addBlock(RecordBlock block, IntPredicate isNeeded, PartitionView.SegmentConsumer consumer) {
        TableDefinition table = columns.getTable();
        BitSet decodedColumns = new BitSet();
        IntStream.range(0, table.schema().size()).filter(isNeeded).forEach(decodedColumns::set);
        decodedColumns.set(table.timeColumn());
        for (RecordBlock.Entry entry : block.getEntries()) {
            if (entry.entry() instanceof LogEntry.Segment segment
                    && segment.mayHaveRowsIn(span.from(), span.to())
                    && segment.streams().intersects(span.streams())) {
                boolean hasAllStreams = span.containsStreams(segment.streams());
                if (hasAllStreams && consumer.tryConsumeSegment(segment, block.readRows(entry))) {
                    continue;
                }
                int filteredColumn = hasAllStreams ? -1 : table.streamColumn();
                addSegment(
                        segment,
                        BatchRanges.readColumns(
                                block.readRows(entry),
                                column -> decodedColumns.get(column) || column == filteredColumn));
            }
        }
    }

    /**
     * Adds an entry that {@link #getRows} decodes. Entries beyond {@link #MAX_DEFERRED_BYTES} are sliced at once, which bounds the memory, and
     * beyond {@link #MAX_READ_BYTES} it throws UNAVAILABLE, which bounds the time of the event loop.
     */
    void deferEntry(LogEntry.Segment segment, EncodedEntry entry) {
        readBytes += entry.bytes().length;
        if (readBytes <= MAX_DEFERRED_BYTES) {
            deferredSegments.add(new DeferredSegment(segment, entry::decodeRows));
        } else if (readBytes <= MAX_READ_BYTES) {
            addSegment(segment, entry.decodeRows());
        } else {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "the segments that overlap " + new Span(span.from(), span.to()) + " exceed " + MAX_READ_BYTES
                            + " bytes, and must be read in steps");
        }
    }

    /** Defers decoded rows. A large segment is sliced at once, since its ranges are no immutable value. */
    void addSegmentLater(LogEntry.Segment segment, BatchRanges segmentRows) {
        if (segmentRows.findDecodedBatch() == null) {
            addSegment(segment, segmentRows);
        } else {
            deferredSegments.add(new DeferredSegment(segment, () -> segmentRows));
        }
    }

    private void addSegment(LogEntry.Segment segment, BatchRanges segmentRows) {
        segmentRows.visitSlices(span.from(), span.to(), slice -> addSlice(segment, slice));
    }

    void addSlice(LogEntry.Segment segment, Batch slice) {
        Batch selectedRows = columns.selectRows(segment, slice, span);
        if (!selectedRows.isEmpty()) {
            memory.addRows(selectedRows);
            rows.add(new PartitionView.StreamRows(
                    segment.streams(), selectedRows.conformTo(columns.getTable().schema())));
        }
    }

    List<PartitionView.StreamRows> getRows() {
        deferredSegments.forEach(deferred ->
                addSegment(deferred.segment(), deferred.rowsSupplier().get()));
        deferredSegments.clear();
        return rows;
    }
}
