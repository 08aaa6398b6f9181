package org.australis.ingest.log;

import java.util.Comparator;
import java.util.List;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * What stays in memory of each chunk.
 *
 * @param rowSpans a few spans, in time order, that contain all rows. There is more than one where backlog and live
 *     segments arrived together, so that a read of the time between them does not load the chunk.
 */
record ChunkSummary(int entryCount, long rowCount, List<Span> rowSpans) {
    private static final int MAX_SPAN_COUNT = 8;
    private static final long MIN_GAP_NANOS = Timestamps.SECOND;

    static ChunkSummary compute(List<LogEntry> entries) {
        SpanSet spans = new SpanSet();
        long rowCount = 0;
        for (LogEntry entry : entries) {
            if (entry instanceof LogEntry.Segment segment) {
                spans.add(segment.firstRowTime(), segment.rowsEnd());
                rowCount += segment.rowCount();
            }
        }
        List<Span> exactSpans = spans.toList();
        if (!exactSpans.isEmpty()) {
            List<Span> gaps = spans.findGaps(
                    exactSpans.getFirst().from(), exactSpans.getLast().to());
            gaps.sort(Comparator.comparingDouble(gap -> (double) gap.from() - gap.to()));
            for (int index = 0; index < gaps.size(); index++) {
                Span gap = gaps.get(index);
                if (index + 1 >= MAX_SPAN_COUNT || gap.to() < gap.from() + MIN_GAP_NANOS) {
                    spans.add(gap.from(), gap.to());
                }
            }
        }
        return new ChunkSummary(entries.size(), rowCount, List.copyOf(spans.toList()));
    }

    static ChunkSummary read(WireReader reader) {
        return new ChunkSummary(
                reader.readVarInt(),
                reader.readVarLong(),
                List.copyOf(reader.readList(source -> new Span(source.readLong(), source.readLong()))));
    }

    void write(WireWriter writer) {
        writer.writeVarLong(entryCount);
        writer.writeVarLong(rowCount);
        writer.writeList(rowSpans, (target, span) -> {
            target.writeLong(span.from());
            target.writeLong(span.to());
        });
    }

    long getRowsEnd() {
        return rowSpans.isEmpty() ? Timestamps.BEGINNING : rowSpans.getLast().to();
    }

    boolean mayHaveRowsIn(long from, long to) {
        for (Span span : rowSpans) {
            if (span.from() < to && span.to() > from) {
                return true;
            }
        }
        return false;
    }
}
