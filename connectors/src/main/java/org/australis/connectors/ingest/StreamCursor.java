package org.australis.connectors.ingest;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.StreamDescription;

/**
 * Selects the spans that a run sends for one stream. A span that an earlier run has sent and the cluster lacks is sent
 * again only as far as the input covers it, so that it is never declared empty.
 */
final class StreamCursor {
    final StreamDescription stream;
    final ResumePoint resumePoint;
    /** The spans that are not sent, although the input passes them. */
    private final SpanSet excludedSpans = new SpanSet();
    /** The missing spans of {@link #resumePoint} that have not been sent. */
    private final SpanSet missingSpans = new SpanSet();

    private long boundary;
    private boolean isRestricted;
    private long exclusionEnd = Timestamps.BEGINNING;
    private long latestRowTime = Timestamps.BEGINNING;

    StreamCursor(StreamDescription stream, ResumePoint resumePoint, boolean skipsPresentSpans) {
        this.stream = stream;
        this.resumePoint = resumePoint;
        boundary = resumePoint.sentEnd();
        resumePoint.listMissingSpans().forEach(span -> missingSpans.add(span.from(), span.to()));
        if (skipsPresentSpans) {
            excludePresentSpans(Timestamps.END);
        }
    }

    /** Sends none of the present spans before {@code end}. */
    void excludePresentSpans(long end) {
        if (end > exclusionEnd) {
            exclusionEnd = end;
            resumePoint
                    .presentSpans()
                    .intersect(Timestamps.BEGINNING, end)
                    .forEach(span -> excludedSpans.add(span.from(), span.to()));
        }
    }

    /** Returns the time of the latest announced row. */
    long getLatestRowTime() {
        return latestRowTime;
    }

    boolean isClosed() {
        return resumePoint.boundary() == Timestamps.END;
    }

    List<Span> listMissingSpans() {
        return missingSpans.toList();
    }

    boolean hasMissingPart(Span span) {
        return !missingSpans.intersect(span.from(), span.to()).isEmpty();
    }

    /** Sends nothing outside {@code spans}, since the input does not cover this stream. */
    void restrictToSpans(SpanSet spans) {
        isRestricted = true;
        spans.findGaps(Timestamps.BEGINNING, Timestamps.END).forEach(span -> excludedSpans.add(span.from(), span.to()));
    }

    boolean isRestricted() {
        return isRestricted;
    }

    /** Leaves the missing parts of {@code span} missing, and returns whether there are any. */
    boolean excludeMissingSpan(Span span) {
        List<Span> parts = missingSpans.intersect(span.from(), span.to());
        parts.forEach(part -> excludedSpans.add(part.from(), part.to()));
        return !parts.isEmpty();
    }

    boolean isExcluded(long time) {
        return excludedSpans.contains(time, time + 1);
    }

    void announceRow(long time) {
        boundary = Math.min(boundary, time);
        latestRowTime = Math.max(latestRowTime, time);
    }

    /** Returns the spans that take the stream to {@code to}, for input that covers {@code [inputStart, inputEnd)}. */
    List<Span> takeSpans(long to, long inputStart, long inputEnd) {
        if (!missingSpans.isEmpty() && inputStart < to) {
            rewindToMissingSpan(inputStart);
        }
        missingSpans.intersect(inputEnd, Timestamps.END).forEach(span -> excludedSpans.add(span.from(), span.to()));
        List<Span> spans = new ArrayList<>();
        for (Span span : missingSpans.intersect(Timestamps.BEGINNING, Math.min(boundary, to))) {
            spans.addAll(resumePoint.emptySpans().intersect(span.from(), span.to()));
        }
        spans.addAll(excludedSpans.findGaps(boundary, to));
        boundary = Math.max(boundary, to);
        for (Span span : spans) {
            missingSpans.remove(span.from(), span.to());
        }
        return spans;
    }

    private void rewindToMissingSpan(long inputStart) {
        missingSpans.toList().stream()
                .filter(span -> span.to() > inputStart)
                .findFirst()
                .ifPresent(span -> boundary = Math.min(boundary, Math.max(span.from(), inputStart)));
    }
}
