package org.australis.ingest.store;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchRanges;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.LogEntry;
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

    void addEntry(EncodedEntry entry) {
        if (entry.entry() instanceof LogEntry.Segment segment
                && segment.streams().intersects(span.streams())) {
            addSegment(segment, entry.decodeRows());
        }
    }

    void addSegment(LogEntry.Segment segment, BatchRanges segmentRows) {
        segmentRows.visitSlices(span.from(), span.to(), slice -> addSlice(segment, slice));
    }

    void addSlice(LogEntry.Segment segment, Batch slice) {
        Batch selectedRows = columns.selectRows(segment, slice, span);
        if (!selectedRows.isEmpty()) {
            memory.addRows(selectedRows);
            rows.add(new PartitionView.StreamRows(segment.streams(), selectedRows));
        }
    }

    List<PartitionView.StreamRows> getRows() {
        return rows;
    }
}
