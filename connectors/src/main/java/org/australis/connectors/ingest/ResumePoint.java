package org.australis.connectors.ingest;

import java.util.List;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;

/**
 * What exists of a stream when a run begins to send to it. Only the cluster says what is committed: a spool adds its
 * pending segments, and the boundary at which its producer continues.
 *
 * @param boundary the end of the last span that is committed or that an earlier run has recorded
 * @param presentSpans the committed spans and those of spooled segments
 * @param abandonedSpans the spans in which the record can have no row, apart from those of spooled segments
 * @param emptySpans the spans that an earlier run has sent without rows
 * @param sentEnd a time after every span that any source has sent. It is after {@code boundary} if a restore has lost
 *     spans that this machine does not know.
 */
record ResumePoint(long boundary, SpanSet presentSpans, SpanSet abandonedSpans, SpanSet emptySpans, long sentEnd) {
    /** Returns the spans before {@link #sentEnd} that only the input can supply. */
    List<Span> listMissingSpans() {
        return presentSpans.findGaps(Timestamps.BEGINNING, sentEnd);
    }

    boolean isPresent(long time) {
        return presentSpans.contains(time, time + 1);
    }

    boolean isAbandoned(long time) {
        return abandonedSpans.contains(time, time + 1);
    }
}
