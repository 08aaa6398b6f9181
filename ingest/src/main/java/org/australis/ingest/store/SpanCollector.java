package org.australis.ingest.store;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchRanges;
import org.australis.core.schema.TableDefinition;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.RecordBlock;
import org.australis.ingest.state.StreamSpan;

/** Collects the rows of one span of some streams from the segments that overlap it. One thread uses it at a time. */
final class SpanCollector {
    private final StreamSpan span;
    private final StreamColumns columns;
    private final StepMemory.Collector memory;
    private final List<PartitionView.StreamRows> rows = new ArrayList<>();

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

    void addSegment(LogEntry.Segment segment, BatchRanges segmentRows) {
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
        return rows;
    }
}
