package org.australis.connectors.ingest;

import java.util.List;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;

/**
 * What the runs of this machine have sent to one stream.
 *
 * @param boundary the end of the last segment that was acknowledged, or sent without a spool
 * @param emptySpans the latest gaps before the first row of a run. No input covers them, so a later run could not
 *     otherwise fill them.
 */
record StreamHistory(long boundary, List<Span> emptySpans) {
    static final StreamHistory EMPTY = new StreamHistory(Timestamps.BEGINNING, List.of());
    private static final int MAX_SPAN_COUNT = 10_000;

    StreamHistory merge(StreamHistory other) {
        SpanSet spans = collectEmptySpans();
        other.emptySpans.forEach(span -> spans.add(span.from(), span.to()));
        List<Span> merged = spans.toList();
        return new StreamHistory(
                Math.max(boundary, other.boundary),
                merged.subList(Math.max(0, merged.size() - MAX_SPAN_COUNT), merged.size()));
    }

    SpanSet collectEmptySpans() {
        SpanSet spans = new SpanSet();
        emptySpans.forEach(span -> spans.add(span.from(), span.to()));
        return spans;
    }
}
