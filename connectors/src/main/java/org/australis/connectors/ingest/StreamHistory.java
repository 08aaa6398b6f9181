package org.australis.connectors.ingest;

import java.util.List;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * What the runs of this machine have sent to one stream.
 *
 * @param boundary the end of the last segment that was acknowledged, or sent without a spool; or of a gap
 * @param emptySpans the latest gaps before the first row of a run. No input covers them, so a later run could not
 *     otherwise fill them.
 * @param inputId the {@link InputCursor#inputId} of the input that has every row from {@code boundary} on, or null
 */
record StreamHistory(
        long boundary, List<Span> emptySpans, @Nullable String inputId) {
    static final StreamHistory EMPTY = new StreamHistory(Timestamps.BEGINNING, List.of(), null);
    private static final int MAX_SPAN_COUNT = 10_000;

    StreamHistory merge(StreamHistory other) {
        SpanSet spans = collectEmptySpans();
        other.emptySpans.forEach(span -> spans.add(span.from(), span.to()));
        List<Span> merged = spans.toList();
        return new StreamHistory(
                Math.max(boundary, other.boundary),
                merged.subList(Math.max(0, merged.size() - MAX_SPAN_COUNT), merged.size()),
                other.boundary > boundary || (other.boundary == boundary && inputId == null) ? other.inputId : inputId);
    }

    SpanSet collectEmptySpans() {
        SpanSet spans = new SpanSet();
        emptySpans.forEach(span -> spans.add(span.from(), span.to()));
        return spans;
    }
}
